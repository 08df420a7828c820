# backup-12: The saved feed of a restored ledger without a restore point cannot be replayed

Status: partly fixed

## Who found it, and how it showed

The backup tester, a model acting as a tester. A restored ledger confirmed a payment in block 1,000,004, and was lost without a restore point.
A second restore of the same backup also started at 1,000,001, and the replay rejected the row as another ledger's.

## Cause

The archive has no trace of the first restore, and the replay accepted only rows below the base block.

## Fix

A row above the base block is lost too, unless the ledger has exactly that outcome. It must be below the block that an earlier restore could have reached.

A replay also submits nothing if the rows show two ledgers with the same block numbers: one ID in two blocks, one block with two timestamps, or a later block with an
earlier timestamp. It compares only blocks that no restore can separate, because an old ledger may run on beside its successor.

## Tests and scripts

`rows_of_two_ledgers_with_overlapping_blocks_are_not_replayed` failed without the comparison of timestamps.
Also `feed_of_a_restored_ledger_without_a_restore_point_is_replayed`. The script exits with 1 on be566a7, and with 0 now.

## What remains

The two ledgers still use the same block numbers: `known_bug_second_restore_of_a_backup_reuses_block_numbers`. A replay misses that only if the
ledgers share no ID, and every row of the first precedes every row of the second in blocks and in time. One ledger that paused between them gives the same file, so no reader can refuse it.
The replay then reproduces that ledger, or names an outcome that it cannot reproduce.

A restore only reads the archive, so only the clock could distinguish two restores. A base that rises by 1,000,000 per second would exceed the 12 digits of object
names for a backup that is 12 days old, and a repeated restore would lose the nodes' finished work. It was not built.

No base can meet all promises. The second restore has the same archive and arguments as a repeat of the first, which must choose the same base, and it cannot
know the first ledger's block interval or clock. A random base would not be above the first ledger's blocks, and the replay orders ledgers by their blocks.
Only a record in the old archive would separate them, but a restore is promised to need only read access.
