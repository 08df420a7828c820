# storage-6: An idle ledger with blocks of 5 ms takes 1.7 GiB of memory per node

Status: not reached

**Found by** the tester `storage`, a model acting as a tester. **Promise:** F20.

**How it shows.** An idle ledger has 5 ms blocks: each node takes 1.7 GiB of memory.

**Suspected cause,** from reading the code. `ShardLog::append_block` (`crates/node/src/log/shard_log.rs`) keeps a `LoggedBlock` for every block of every shard, also an empty one. At 12,000 per second,
the growth is about 210 bytes each. `Retention::find_first_kept_segment` (`crates/node/src/retention.rs`) bounds the log by bytes on disk and by 10 to 20 minutes, but not by its record count.

**Test.** [`test_idle_ledger_with_short_blocks_stays_within_its_documented_memory`](../tests/known_bugs/test_storage.py), an expected failure.
