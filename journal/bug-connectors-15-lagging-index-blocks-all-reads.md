# connectors-15: While the index lags, reads with `min_block=0` wait behind the other reads

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X3, X4.

**How it showed.** The index lags while many reads wait for it: reads with `min_block=0` wait too.

**Cause.** `crates/client/src/index.rs`, `send_request`, holds one of 128 `connection_permits` while the indexer waits for `min_block`. So 13 waiting reads per second use all
permits, and every other read of that gateway queues behind them.

**Fix.** At most half of a client's connections wait at the indexer; further reads poll it every 100 ms. The gateway reserves a page's memory after the wait, which costs one more request to the indexer.

**Test.** [`test_read_with_min_block_0_does_not_wait_for_a_lagging_index`](../tests/system/test_index.py).
Also `reads_of_a_future_block_delay_no_other_read`, of which only the cursor check was seen to fail without the fix.

**Scripts.** The script fails on be566a7, and passes with the fix (one run each).
