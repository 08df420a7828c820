# core-2: With long blocks, an emptied node restarts its snapshot in every interval and keeps nothing

Status: not reached

**Found by** the tester `core`, a model acting as a tester. **Promise:** F2.

**How it shows.** A disk is emptied under load, with blocks of 10 s: the node restarts its snapshot in every interval, and does not recover until the load ends.

**Suspected cause,** from reading the code.

1. `SnapshotThrottle` (`crates/node/src/throttle.rs`) is refilled once per block interval, so a source that has used its share is silent for up to 10 s.
   Its rate stays at the minimum, because a block of 10 s takes over `SLOW_EXECUTION_TIME` (150 ms) even at a low utilization.
2. The receiver gives up after `MAX_REQUEST_COUNT` (5) unanswered requests of 1 s (`crates/node/src/replica/snapshot.rs`), and reopens the shard.
3. That discards the partial checkpoint and all unflushed blocks. `plan_flush` never flushes the newest `recent_block_count` (8) blocks,
   and an attempt receives fewer, so each starts at block 1.

**Test.** [`test_emptied_node_installs_a_snapshot_with_long_blocks`](../tests/known_bugs/test_storage.py), an expected failure.
