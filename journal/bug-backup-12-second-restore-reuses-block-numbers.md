# backup-12: The saved feed of a restored ledger without a restore point cannot be replayed

Status: fixed

## Who found it, and how it showed

The backup tester, a model acting as a tester. A restored ledger confirmed a payment in block 1,000,004, and was lost without a restore point.
A second restore of the same backup also started at 1,000,001, and the replay rejected the row as another ledger's.

## Cause

The archive has no trace of the first restore, and the replay accepted only rows below the base block.

## Fix

A row above the base block is lost too, unless the ledger has exactly that outcome. It must be below the block that an earlier restore could have reached.

A replay also submits nothing if the rows show two ledgers with the same block numbers: one ID in two blocks, one block with two timestamps, or a later block with an
earlier timestamp. It compares only blocks that no restore can separate, because an old ledger may run on beside its successor.

That missed two ledgers whose rows follow each other in blocks and in time. So each JSON row that a restored ledger has decided now has its `lineage`, in exports and in `/v1/feed`.
A replay submits nothing if the lineage changes where no restore can lie, also between the restored block and the first lost row. Any other change starts a new ledger.

**Cost.** 29 bytes per such row. `backup replay` of 0.3.0 needs `--ignore-column lineage` for them. A feed page takes one more request to a node.

## Tests and scripts

`rows_of_two_ledgers_with_overlapping_blocks_are_not_replayed` failed without the comparison of timestamps.
`consecutive_rows_of_two_restores_of_a_backup_are_not_replayed` and `rows_of_one_restore_do_not_continue_the_backup_of_another` fail without that of lineages.
`resumed_export_skips_rows_that_lack_the_lineage` covers an export of 0.3.0 that was killed.
Also `feed_of_a_restored_ledger_without_a_restore_point_is_replayed`. The script exits with 1 on be566a7, and with 0 now.

## What remains

Rows of a CSV export or of 0.3.0 have no lineage. A replay accepts those of two ledgers if they share no ID, and every row of the first precedes every row of the second in blocks and in time.
It then gives each row its saved outcome, or submits nothing: `known_bug_consecutive_rows_without_a_lineage_are_replayed_as_one_ledger`.

No fix is possible for them within the promises:

- **In the reader.** One ledger that paused between the rows gives the same bytes, and K9 requires their replay.
- **In the rows.** Those of 0.3.0 are already saved. The CSV columns are documented, and a cursor appends to a file whose header has them, so a further column would make that file invalid.
- **In the block numbers.** A restore only reads the archive (K5), so the second has the same inputs as a repeat of the first, except for the clock. It cannot
  know the first ledger's block interval, so no base follows from the clock that is above that ledger's blocks and equal for a repeat.

**In 0.5.0.** `backup replay` is deleted, and [tails](tails.md) replace it.
