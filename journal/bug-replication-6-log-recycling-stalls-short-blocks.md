# replication-6: With 5 ms blocks, an almost idle node stalls for a second whenever it recycles a log segment

Status: not reached

**Found by** the tester `replication`, a model acting as a tester. **Promise:** F7, F3.

**How it shows.** A node with 5 ms blocks recycles a log segment: it stalls for a second.

**Suspected cause,** from reading the code. `ShardLog::blocks` (`crates/node/src/log/shard_log.rs`) indexes every block of every shard, empty ones
included, and the retained 1 GiB of log holds about 8 million of them. `Retention::recycle_segments` (`crates/node/src/retention.rs`)
runs in `Node::handle_tick`, on the event loop, and traverses that index in `find_oldest_needed_segment` and `remove_records`.

**Test.** [`test_recycling_of_a_log_segment_does_not_stall_short_blocks`](../tests/known_bugs/test_storage.py), an expected failure.
