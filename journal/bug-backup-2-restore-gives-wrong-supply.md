# backup-2: A restore gives a wrong supply, so that `audit` fails on the new ledger

Status: fixed

## Who found it, and how it showed

The backup tester, a model acting as a tester. A ledger that had changed its shard count was restored from a backup in which only some shards had a
checkpoint. The new ledger had minted 934,000 instead of 1,000,000.

## Cause

After a restore into another shard count, a shard's supply is not that of its own history. The next restore took the supply of some shards from
checkpoints, and that of the others from history.

## Fix

If any shard lacks a checkpoint, all supply comes from history. Each node also reports its balances minus its supply, and `bootstrap` founds the ledger only if
these sum to 0 in each row. `backup verify` makes the same check.

## Tests and scripts

`supply_of_a_resharded_ledger_survives_a_missing_checkpoint` and `supply_must_equal_the_balances_of_each_asset_over_all_nodes`.
The script exits with 1 on be566a7 and with 0 now, also with `--corrupt-checkpoint`.

## Cost

If a shard lacks a checkpoint, every node reads the whole history. For a ledger whose supply is already wrong, see
[disks-1](bug-disks-1-wrong-supply-backup-unrestorable.md).

## Without the fix

The first test has a supply that is wrong by 50.
