# seals-5: A second restore reuses the block numbers of an abandoned cluster

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** A restored cluster confirmed a payment in block 1000003, and was lost without a restore point in the old archive. A second restore, with `--abandon-cluster`, also started at 1000001. A read with `min_block=1000003` got 200 instead of 410, with a balance that lacks the payment.

**Cause.** `compute_base_block` uses only restore points, and rounds so that repeated restores agree. The seal does not record the successor's base block. This is a remainder of [backup-12](bug-backup-12-second-restore-reuses-block-numbers.md).

**Fix.** A restore's seal records the new base block and the time. A later restore starts above what that ledger can have reached since. For a seal of 0.5.0, it starts one million blocks above the bound of the restore points.
A seal for the same cluster ID counts too, because that cluster may have run before its directories were emptied.

**Rejected**, without a run: adding a fixed number of blocks per seal, which needs no new field. The bound would fall when an operator deletes an old lineage.

**Cost.** One optional field in a head. A restore that is repeated after its seal has a new base, so every node restores its shards again.

**Test.** The former expected failure `test_second_restore_reports_the_blocks_of_the_first_as_lost`.
