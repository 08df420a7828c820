# replication-6: With 5 ms blocks, an almost idle node stalls for a second whenever it recycles a log segment

Status: fixed

**Found by** the tester `replication`, a model acting as a tester. **Promise:** F7, F3.

**How it showed.** A node with 5 ms blocks recycles a log segment: it stalls for a second.

**Cause.** Recycling traversed the whole index of the log, about 8 million records, on the event loop.

**Fix.** Each shard keeps the key ranges of its records by segment (`SegmentKeys`), and recycling visits only those. A segment ends at 32,768 records, and one pass
ends with the segment that reaches 131,072. The fix of storage-6 bounds the index itself.

**Tests.** The property test `recycling_keeps_every_needed_or_leased_record` compares recycling with a full scan. Only the timing-dependent
[`test_recycling_of_a_log_segment_does_not_stall_short_blocks`](../tests/system/test_storage.py) checks the latency.
In one run each, the script had 3 stalls of 0.54 to 0.72 s on be566a7, and none with the fix.

**Cost.** Small records make more and smaller segment files. The format is unchanged.

**Without the fix.** `empty_blocks_keep_the_log_within_its_record_limit` fails if segments have no record limit. The property test does not: it checks the result of recycling, which
a full scan gives too. So no test that can fail CI covers the time of a pass.
