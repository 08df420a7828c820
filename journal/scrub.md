# The scrub

## Problem

[The independent check](independent-check-rounds.md) found damage that had stayed on a `healthy` node until a
second row was emptied. Opening a shard verifies only each file's directory, and time-ordered IDs never
read old segments. Without a scrub, the time in which a second replica can fail has no bound.

## Choices

| Question | Chosen | Rejected, by reasoning alone |
| --- | --- | --- |
| How to read | Direct I/O, past the page cache and the node's own caches. | The ordinary read path: a cached copy hides the damage, and a pass would evict the files that lookups need. |
| Order in a shard | Newest file first. | Oldest first: a shard that grows faster than the scrub reads would hold the cursor forever. |
| Restarts | One cursor per node, saved after 1, 2, 4, ... steps and then every 512. | A cursor per shard: a node that restarts often would reach only its first shards. A save per step: eight more fsyncs per second beside the log's. |
| A corrupt checkpoint | Write a new one from memory. | Remove it and copy a sibling's: an outage of the replica for nothing. |
| A corrupt segment or run | The path of a failed read, but only while the siblings' digests show that they alone are a current majority. | Removal at once: with one row, a flipped bit that nobody reads would delete a segment and halt the ledger. With a sibling down, it would stop commits. |
| `EIO` on a read | Corruption. | Stopping the node, as for other I/O errors: it would stop again at every pass. |

## Cost

One node with 160 or 270 MB of history and no load, `dev` profile, ext4 on a virtual disk of a busy machine.
The figure is the background thread's CPU time over 15 s, in three runs.

| Limit | Rate reached | Share of one core |
| --- | --- | --- |
| 4 MiB/s | 3.5 to 3.6 MiB/s | 0.53 to 0.56% |
| **2 MiB/s** | 1.9 MiB/s | 0.24 to 0.26% |

The effect on latency under load was not measured.

## Tests

Without the scrub, its five scenarios in the simulator and its two tests on real processes all fail.
Without the saved cursor, the scenario with frequent restarts fails.

## Not covered

- The write-ahead log and the sequencer's log, which checkpoints and snapshots supersede.
- A checkpoint lives ten minutes at most, so in a long pass most are replaced before the cursor comes.

[Repair in place](history-repair.md) has since replaced the removal of corrupt files, and its majority guard.

## Rates and the verification age

The rates were fixed at 2 MiB/s on disk and 0.5 MiB/s in the archive, while a node at peak writes 11 MB/s. So the time for which corruption could stay hidden grew without a bound,
and `status` did not show it ([known-6](bug-known-6-audit-misses-silent-corruption.md)). An archive pass ran to the newest object, so under load it never ended.

Both scrubs now give a pass the shorter of two times: that in which its blocks were written, and a quarter of `max_verification_age`. The fixed rates remain as minimums.

| Question | Chosen | Rejected, by reasoning alone |
| --- | --- | --- |
| The disk's rate | The step grows with the bytes over that time. | Shorter pauses: a tick of 20 ms would cap the rate at 25 MiB/s. |
| The archive's rate | A schedule in blocks. A shard that is behind it reads without pauses. | A rate in bytes: no node knows the archive's size. Only the write rate: the age would grow with the ledger's. |
| The end of a long pass | The last object at its start. Later ones were verified when they were recorded. | The newest object. |
| Where the age is kept | In each holder's cursor file. The holders tell each other every 10 s. | Only on the node that scrubs: its outage would hide its shards' age. In the sequencer: a log entry for a value that nothing must agree on. |

**A wrong guess.** The first version let any step save the cursors, as before. Steps now run in parallel, so two renamed the same temporary file, and a restarted node exited.
The simulator runs a job's tasks in sequence, and passed. A measurement on a real process found it.

**Two more.** A pass counted only once it had also read the objects recorded meanwhile, at the minimum rate, so a measurement showed no progress for 30 s. It now counts at its own last block.
A pass that a restart had resumed was followed by the hour's pause, although it could be old. The next one now starts at once.

**Tests.** `passes_end_within_the_maximum_age_while_history_grows` fails with either fixed rate. The expected failure of known-6 required an audit to find corruption without reading it, which is impossible.
`test_status_is_degraded_while_the_archive_verification_exceeds_its_maximum_age` replaces it: once the stated age postdates a corruption, the object must be intact again.

**Cost.** One node with four shards wrote 376 MiB at 300,000 payments/s in 50 s, and restarted. It then read the archive at 8 to 12 MB/s, and its disk at 4 to 8 MB/s.
All background threads took 0.31 s of CPU for 444 MB on disk. That is one run, in the `dev` profile, on a busy machine. A large archive is now read weekly, which an object store may charge for.

## The scrub in 0.5.0

Each node verifies its history segments, index runs, checkpoints and catalogs in the background, with direct
I/O at 2 to 128 MiB/s. Within that range, a pass reads history at least as fast as it was written on average, and ends within a quarter of
`max_verification_age`. By default it starts at most once an hour. A restart
resumes the pass, and then runs another. The scrub waits while the next replica is recovering or behind.
It does not read the logs, which checkpoints supersede within about 20 minutes.

A file is corrupt if it fails a checksum, is missing or truncated, or gives a read error of the device or file system
(`EIO`, `ENODATA`, `EILSEQ`, `EBADMSG` or `EUCLEAN`). A query that needs a
corrupt section is rejected as `unavailable`, and other queries succeed. The repair is the same whether
a read or the scrub finds the file. `status` shows the node as `corrupt` until the repair ends.

| Corrupt file | What the node does |
| --- | --- |
| Segment | Copies the corrupt blocks from any sibling that has them, and continues to serve. |
| Index run | Rebuilds it from the segments, and continues to serve. |
| Checkpoint | Writes a new one from memory, and continues to serve. |
| A segment or checkpoint that cannot be opened at the start | Copies it from siblings. The node is `recovering` meanwhile, and still supplies its intact blocks to them. |
| A log whose end is unreadable at the start | Exits. Replace the disk. |
