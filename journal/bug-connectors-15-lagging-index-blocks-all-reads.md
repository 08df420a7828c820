# connectors-15: While the index lags, reads with `min_block=0` wait behind the other reads

Status: not reached

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X3, X4.

**How it shows.** The index lags while many reads wait for it: reads with `min_block=0` wait too.

**Suspected cause,** from reading the code. `crates/client/src/index.rs`, `send_request`, holds one of 128 `connection_permits` while the indexer waits for `min_block`. So 13 waiting reads per second use all
permits, and every other read of that gateway queues behind them.

**Test.** [`test_read_with_min_block_0_does_not_wait_for_a_lagging_index`](../tests/known_bugs/test_index.py), an expected failure.
