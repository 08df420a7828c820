# backup-12: The saved feed of a restored ledger without a restore point cannot be replayed

Status: partly fixed

## Who found it, and how it showed

The backup tester, a model acting as a tester. A restored ledger confirmed a payment in block 1,000,004, and was lost without a restore point.
A second restore of the same backup also started at 1,000,001, and the replay rejected the row as another ledger's.

## Cause

The archive has no trace of the first restore, and the replay accepted only rows below the base block.

## Fix

A row above the base block is lost too, unless the ledger has exactly that outcome. It must be below the block that an earlier restore could have reached.

## Tests and scripts

`feed_of_a_restored_ledger_without_a_restore_point_is_replayed`. The script exits with 1 on be566a7, and with 0 now.

## What remains

The two ledgers still use the same block numbers: `known_bug_second_restore_of_a_backup_reuses_block_numbers`. So a replay cannot separate their rows in one file.
A restore only reads the archive, so only the clock could distinguish two restores. A base that rises by 1,000,000 per second would exceed the 12 digits of object
names for a backup that is 12 days old, and a repeated restore would lose the nodes' finished work. It was not built.

No base can meet all promises. The second restore has the same archive and arguments as a repeat of the first, which must choose the same base, and it cannot
know the first ledger's block interval or clock. A random base would not be above the first ledger's blocks, and the replay orders ledgers by their blocks.
Only a record in the old archive would separate them, but a restore is promised to need only read access.
