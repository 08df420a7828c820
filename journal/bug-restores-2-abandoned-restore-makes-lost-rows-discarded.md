# restores-2: After an abandoned restore, the replay calls the lost payments discarded

Status: fixed

## Who found it, and how it showed

The restores tester, a model acting as a tester. The fix of [backup-6](bug-backup-6-replay-applies-discarded-operations.md) caused it; 0.3.0 replayed the rows.
A restored ledger wrote a restore point, and was abandoned. After a second restore of the original ledger, the replay said that the backup had
the lost rows. With the `--from-block` that it advised, it applied nothing and unlocked the ledger.

## Cause

`find_last_backup_block` returned the last block of any successor. So the blocks that the successor had skipped, which are the lost ones, counted as discarded.

## Fix

A restore records the last blocks of the origin and of its successors separately. The second one matters only if the files have a successor's rows.
The error offers `--from-block` only if the files have a row from that block on, and `--to-block` if they have lost rows of an earlier ledger.

## Tests and scripts

`restore_point_of_an_abandoned_restore_discards_no_lost_row`. The script exits with 1 before the fix, and with 0 now.

## Cost

`OriginDetails` has one more optional field, which is encoded by name.

## Without the fix

The test's replay calls the lost rows discarded.
