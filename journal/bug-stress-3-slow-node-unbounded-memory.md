# stress-3: A slow node's memory and log grow without a bound, while `status` says `healthy`

Status: not reached

**Found by** the tester `stress`, a model acting as a tester. **Promise:** F20, F8.

**How it shows.** A node is slower than its load: its memory and log grow without a bound, while `status` says `healthy`.

**Suspected cause,** from reading the code. Nothing applies back-pressure from the `Background` lane. `ShardStore::append_block` (`crates/storage/src/history/shard.rs`) adds to `HistoryState::unflushed_bytes` without a limit.
The only storage gate in `ReplicaSet::create_tasks` and `CatchUp::request_missing_data` is the log's queue (`LogWriter::is_blocked`).
`Background` has one thread at niceness 10, against four `Recovery` threads at niceness 5 (`crates/server/src/workers.rs`, `WorkerPool::start`), so a follower applies blocks faster than it flushes them.
Checkpoints use the same lane, so `Retention::recycle_segments` cannot recycle the log. No metric or state shows the backlog.

**Test.** [`test_slow_node_bounds_its_unflushed_history`](../tests/known_bugs/test_overload.py), an expected failure.
