# seals-5: A second restore reuses the block numbers of an abandoned cluster

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A restored cluster confirmed a payment in block 1000003, and was lost without a restore point in the old archive. A second restore, with `--abandon-cluster`, also started at 1000001. A read with `min_block=1000003` got 200 instead of 410, with a balance that lacks the payment.

**Cause**, as read. `compute_base_block` uses only restore points, and rounds so that repeated restores agree. The seal does not record the successor's base block. This is a remainder of [backup-12](bug-backup-12-second-restore-reuses-block-numbers.md).

**Proposed fix**, not tried. Store the base block and the time in the seal, and include other clusters' seals and heads.

**Test.** The expected failure `test_second_restore_reports_the_blocks_of_the_first_as_lost`.
