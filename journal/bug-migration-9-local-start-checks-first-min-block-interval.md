# migration-9: `local start --min-block-interval` rejects the current setting

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** After `cluster set --min-block-interval`, `local start` rejects the current value, and accepts the former one.

**Cause.** It compares the option with the genesis in node 1's file. `--nodes` is compared in the same way.

**Fix.** `local start` compares the option with the running cluster's configuration, so the nodes have started when it fails. `--nodes` counts the processes that the command manages, which `node add` does not change.

**Test.** `test_local_start_accepts_the_current_min_block_interval`, which fails without the fix.
