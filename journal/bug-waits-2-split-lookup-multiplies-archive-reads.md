# waits-2: Merged lookups of archived payments all fail with a healthy archive

Status: fixed

**Found by** the tester `waits`, a model, in fd292b3b. No release has it.

**How it showed.** With 100 ms per S3 read, 5,000 concurrent `get_payment` calls of archived IDs all failed after 30 s, with 4,600 reads. Without `Prefer: wait` they took 1.4 s and 57 reads.

**Cause.** The gateway replaced a lookup that took over a quarter of `wait` with one call per ID. Each call then read its own section, where one query had read each section once.

**Fix.** A lookup is split only after it has failed with `BlocksLost`. Any other lookup runs as it does without the header. In the tester's script, two rounds had no failure, and took 1.6 and 1.4 s with 57 and 78 reads.

Rejected by reading, and not measured:

- Racing the whole lookup with the calls per ID. They share a node's archive queue, so the whole lookup would wait behind them at each step.
- Splitting at `ArchiveReadState::Failed`. A full queue or one failed S3 request sends that too, and the split would then keep the queue full.
- Calls that read only local history. A node queues the archive read of every query, so this needs a new kind of query. It is the likely fix of the rest of libraries-6.

**Cost.** The lookups of [libraries-6](bug-libraries-6-archive-outage-fails-merged-calls.md) are open again: during an archive outage, merged lookups fail together, as in 0.5.0.
A lookup with a lost ID, which would otherwise fail whole, still reads each of its archived IDs separately.

**Test.** `lookups::tests::slow_lookup_is_read_once`, with a paused clock.
