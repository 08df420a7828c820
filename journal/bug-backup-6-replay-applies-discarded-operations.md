# backup-6: `backup replay` applies a mistaken import that an earlier restore had discarded

Status: fixed

## Who found it, and how it showed

The backup tester, a model acting as a tester. A restore with `--to-block` discarded a mint of 1,000,000. After a later loss, a replay of the
continuously saved feed committed it, with exit code 0. A file that had a replayed ID from two ledgers was rejected whole.

## Cause

The replay took every skipped block of every earlier restore as lost. It also took the blocks that its own restore had discarded.

## Fix

`ReplayScope` accepts only the rows of one ledger, after the last block that the archive had. The restore records that block. Any other
row whose ID is unused is an error before the first submission. `--from-block` leaves such rows out, and `--include-discarded` applies them.
Of an ID's rows, that of the last other ledger counts.

Ignoring those rows silently was rejected: after two restores without a replay between them, they are confirmed payments.

## Tests and scripts

`operation_that_a_restore_discarded_is_not_replayed` and `feed_of_a_restored_ledger_without_a_restore_point_is_replayed`.
The script exits with 1 on be566a7, and with 0 now: the replay names the cause and submits nothing.

## Cost

A replay after a `--to-block` that only avoided a corrupt object needs `--include-discarded`. `OriginDetails` has more fields, which are encoded by name.
A ledger that 0.3.0 restored lacks them, so only its earlier gaps count as discarded.

## Without the fix

The first test's replay commits the discarded operation.
