# leases-1: A restore reuses the block numbers of a second-generation ledger

Status: open

**Found by** the tester `leases` of 0.6.0, a model.

**How it showed.** A ledger is restored into a new archive, and that one is restored again. Both are lost with the new archive, and the old archive is restored with `--abandon-cluster`. It starts at the same block as the lost grandchild, so `min_block` of a lost commit gets 200 instead of 410.

**Cause.** The bound of [seals-5](bug-seals-5-second-restore-reuses-block-numbers.md) allows for the successor's elapsed time, but not for the jump of its own restore, which the old archive never sees.

**Fix.** None was tried. No exact bound exists, but `--abandon-cluster` could skip far more blocks.

**Test.** The expected failure `test_restore_reports_the_blocks_of_a_second_generation_as_lost`.
