# backup-3: `backup replay` succeeds, but leaves other freezes and limits than the lost ledger had

Status: fixed

## Who found it, and how it showed

The backup tester, a model acting as a tester. One lost block froze and unfroze 40 accounts. After two restores with different shard counts, a replay
left about half of them in the other state.

## Cause

The order of a block's updates depends on the shard count of the ledger that decided it. The replay used that of the immediate origin for all
blocks, also for those of earlier ledgers and of rules version 1.

## Fix

`UpdateOrder` uses the shard count only from the origin's replay start block up to the first row of another ledger. In any other block, the updates of an
account must commute, or nothing is submitted.

## Tests and scripts

`updates_are_not_ordered_by_the_shard_count_of_another_ledger`. The script exits with 1 on be566a7, and with 0 now. It stops at the check of
[backup-6](bug-backup-6-replay-applies-discarded-operations.md), so the test passes `--include-discarded`.

## Cost

Such a block needs a restore of the backup of the ledger that decided it. So does one in a ledger that 0.3.0 restored.

## Without the fix

The test's replay succeeds, so the test fails.
