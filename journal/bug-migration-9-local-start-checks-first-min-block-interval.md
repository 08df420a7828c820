# migration-9: `local start --min-block-interval` rejects the current setting

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** After `cluster set --min-block-interval`, `local start` rejects the current value, and accepts the former one.

**Cause**, as read. It compares the option with the genesis in node 1's file. `--nodes` is compared in the same way.

**Proposed fix**, not tried. Compare with the running cluster's configuration.

**Test.** The expected failure `test_local_start_accepts_the_current_min_block_interval`.
