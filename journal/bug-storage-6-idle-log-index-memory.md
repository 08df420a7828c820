# storage-6: An idle ledger with blocks of 5 ms takes 1.7 GiB of memory per node

Status: fixed

**Found by** the tester `storage`, a model acting as a tester. **Promise:** F20.

**How it showed.** An idle ledger has 5 ms blocks: each node takes 1.7 GiB of memory.

**Cause.** The log's index takes about 210 bytes per record, also for an empty block. The log was bounded by bytes and by time, but not by records.

**Fix.** `retained_log_record_count` (2^20) bounds the retained log, and four times that bounds a lease. Every shard is checkpointed within half that many records,
or within one record per KiB of checkpoints if that is more.

**Tests.** `empty_blocks_keep_the_log_within_its_record_limit` (simulator). In one run each, the script measured 1,078 MiB and rising
after 420 s on be566a7, and a level 292 MiB after 540 s with the fix.

**Cost,** calculated and not measured. With 60 idle replicas and 5 ms blocks, the log covers 87 s instead of 11 minutes, and less under load. A sibling that is down for longer
copies a snapshot. Checkpoints are more frequent.

**Without the fix.** The scenario fails with 1,289 records instead of at most 320, both without the limit on the retained log and without the earlier checkpoints.
