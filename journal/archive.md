# The archive

**Problem.** At 2M payments/s, each of 16 nodes stored 40 GB an hour, forever. A replacement copied 17 MiB/s while history grew by 13.

## Objects and their record

| Question | Choice | Rejected |
| --- | --- | --- |
| The name | The first block only. A create-only write then decides between competing ranges, and the successor is `last + 1`. | Both ends: two uploaders leave overlapping objects, and every reader needs a listing. |
| The range | What accumulated in 10 s, up to 32 MiB. An idle shard's position advances without an object. | Fixed ranges need no catalog, but 120 idle shards would write a million objects a day. |
| The sequencer's state | Per shard, one position and one proposal. Each object holds its predecessor's hash. | A list of objects grows by 8,640 entries per shard and day. |
| Who acts | Each replica derives a rank from the shard and the proposal, and waits 5 s per rank. Votes share the next cut's Raft round trip. | Messages between siblings: the votes already pass through the feed. |
| The I/O | Blocking calls in their own lanes, like the disk. A lookup stays one function. | Requests as outputs make a state machine of every read, which has up to four dependent steps. |

The shards' periods are staggered, and the I/O threads have a low priority. Neither was measured alone.

## Local deletion

A deleted segment becomes catalog entries: per object its name, hash and ID ranges. Index runs stay, so the index and the
ranges rule a new ID out as before.

- **Replicas encode a block differently.** A replica that has restarted chooses other dense ranges. An ID can then be dense in the
  deleted segment, so absent from the index, and an outlier in the object, so absent from its filter. The first design would have called
  it new. An entry now has the ranges of both encodings, and a flag that makes a lookup search every block with outliers. Without the flag,
  `deleted_history_stays_readable_on_every_replica` fails.
- A canonical encoding for the archive avoids the flag. But it cannot know that ranges overlap, so with random 64-bit IDs every new ID would read every object.
- Keeping each deleted segment's directory is simpler, but it grows with the payments, and a replacement would copy it. The catalog grows only with time.
- A summary of about 1,000 ranges has a constant size. But after a month one range spans 250 objects, and a retry would read all their directories.
- A new replica builds its index from the objects. Copying a sibling's runs moves a third of the bytes, but merges replace runs during
  the copy, and a corrupt run needs the rebuild anyway. With time-ordered IDs there is nothing to build. **With random IDs, the time to replace a node grows with history.**
- Before a deletion, at first only one replica read the objects whole, because three whole reads add 67% to the archive's traffic. That
  [could lose the last copy](archive-repair.md), so all three now do.

## What the simulator found

One seed in the first 1,000 removed an object between two replicas' reads and their votes. A third replica wrote another range under the
same name, and then the first hash was recorded. So a valid object with the right name need not be the recorded one. A deletion
and the scrub now confirm each hash by the successor or by the sequencer.

A lost object first had no remedy, even while every replica had its blocks. The scrub now writes it again if that gives the recorded hash.

## A lost mount

With the archive's directory moved away for 20 s, nodes created it again, and recorded objects in it. After its return the chain had a
gap of two objects. An exact rewrite cannot fill that: only the last hash is known, and the boundary between the objects is lost with them.
[Replacements](archive-repair.md#repairing-a-gap) now do.

| Guard | Verdict |
| --- | --- |
| The directory must exist | Accepts an empty mount point and a wrong bucket. |
| The shard's previous object must exist | Also detects an outdated copy. But it does not guard a shard's first object, the scrub could rewrite a chain of one object into the wrong store, and one lost object would stop the uploads. |
| A marker per lineage, created only before the first recorded position | Chosen. Uploads, votes, the scrub's rewrites, checkpoints and restore points require it. It depends on no history object, so it cannot block a repair. A step costs two more small reads. |

An outdated copy of the archive is still accepted. The scrub then reports the gap, and replicas repair the blocks that they still have.

## Measurements

Three nodes and MinIO over loopback, on one busy 32-core machine; 24 shards, `peak`, one run each. Wall times there vary by 2x or more.

**Replacement at 400,000/s.** The first version copied all of a sibling's local history, so the time grew with the limit. Now the
receiver reads the directories of recorded objects instead. What remains is the history and log since the sibling's checkpoint.

| The sibling's local history | The receiver | Serves after |
| --- | --- | --- |
| 89 MiB, after 14 s of load | Skips recorded blocks | 3 s |
| 1,340 MiB | Skips recorded blocks | 23 s |
| 1,596 MiB | Copies all | 72 s |

**CPU at 400,000/s**, in ns per operation and replica, out of 735. The first figure is from a run of 70 s, the second from one of 45 s with half the limit.

| Threads | ns |
| --- | --- |
| Upload, read-back and all S3 I/O | 43, 54 |
| Local deletion and the scrub | 16, 19 |
| Copies of checkpoints | 8, 8 |

The kernel's zeroing of fresh pages is the largest item, at 23% of the archive's threads, and SHA-256 for request signatures takes 6%. Reused buffers were not tried.

**An outage at 300,000/s**, with a limit of 128 MiB, and MinIO paused for 120 s:

| | Before | At its end | 20 s later | 50 s later |
| --- | --- | --- | --- | --- |
| Lag | 10 s | 131 s | 54 s | 10 s |
| Segments of one node | 106 MiB | 1,047 MiB | 991 MiB | 172 MiB |

The median of the seconds' p99 was 268 ms during the outage, and 338 ms during the catch-up. All 78M payments got an outcome. That cluster had been
upgraded from 0.1.0, and an export of the old release's blocks from the archive had the same hash as one from before their deletion.

In that run a job held every due shard, and its votes appeared only at its end. After 5 s siblings take over, and each sent the whole object before it
learned that one existed. A job now has four tasks, and a replica looks for the object first. That change was not measured.

## An archive that the nodes do not share

With one path on three different disks, the cluster was healthy and `backup create` succeeded, although no disk could restore it. A verifier
that missed the proposed object wrote its own copy, and voted for that. Now only the proposer writes a missing object again, for as long as it is a
replica. The cost is one header read per verification.

## Reads that wait for the archive

**Problem.** After the first long run, an export and a replay of the first minute both timed out without a row. And `bursts`, which repeats 5% old IDs,
fell from 650,000/s to almost nothing once those IDs were deleted locally.

| Cause, by the code | Change |
| --- | --- |
| A lane's job ends with its longest task, and one task looked up all IDs of a query, one request after another. A query behind it was rejected after 1 s. | A task has one query, or the IDs of about eight blocks. A lookup keeps its state between tasks. A query may wait for 30 s. |
| The client resent an unanswered request after 3 s, and the node kept the earlier copies. | The node says which operations wait for the archive. The client then only probes the node if it is silent. |
| A batch with one waiting ID looked skipped, so the client suspected the node. A failed read rejected the whole batch as `unavailable`. | The node fails single operations. The client retries only those, after 0.1, 0.4, 1.6 and then 5 s. |
| A call held all its `max_pending_count` permits until its last result. | Each result releases one. |
| Timeouts covered a whole lookup, or one page of one shard. | A lookup's deadline moves with each finished task, and an export's with each page of any shard. |
| A lookup read its blocks' filters and then their pages. Both reads span most of the object if every block has an ID. | Filters are read only if an ID can be in more than three blocks. |

A submission's timeout stays exact, because a gateway's limits depend on it. `import` resends instead, while replays arrive.

Rejected: a heartbeat per waiting batch, which would be about 400,000 batches after 30 s of an outage at 2M/s. And an immediate `unknown`, because a sibling
may still have the blocks.

## Pacing

Uploads, verifications and the reads before a deletion transferred whole objects in bursts, on the core that also decides blocks.
They are now paced at 24 MiB/s per core, and read ranges of 1 MiB. A node runs one deletion at a time, until its history was 1.5 times the limit; [known-20](bug-known-20-archive-falls-behind.md) lowered that.

One running cluster at 2M/s alternated between the variants every 40 s. Later rounds include deletions.

| Median of the per-second p99, in ms | Round 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Unpaced | 319 | 358 | 455 | 408 |
| Paced | 303 | 336 | 367 | 324 |
| Paced, and background threads at niceness 19 | 307 | 328 | 340 | 338 |

Niceness 19 was inconclusive with `random-ids` too, and was not adopted. Pacing has a cost: deletion falls behind if the archive is slow.

Related changes: small index runs have filters of 28 bits per ID, ID filters are deferred during a snapshot transfer, and the snapshot throttle
does not fall below the log's rate.

## Second long runs

Commit `981ab1c`, one run each. 16 one-core VMs, 40M accounts, 2 GiB of local history, and MinIO on six or seven two-core VMs. 150 to 208 VMs shared the hosts.
Steal time reached 16% on nodes, and 44% of a core on MinIO, which was nearly saturated. **Both rates are below those of the
[first runs](#long-runs-on-16-machines). The runs do not separate that contention from a regression.**

| | Target | Measured |
| --- | --- | --- |
| `peak` for 30 minutes | 2M/s, p99 400 ms | **1.86M/s, and a p99 of 137 s** from the backlog. No violation or unknown outcome. The first five minutes held 2M/s, with a median per-second p99 of 328 to 360 ms. |
| Memory, disk and files per node | Flat | 2.3 GiB. **From 3.0–3.4 to 3.9–4.9 GiB, and from 122–157 to 197–264 files.** |
| The first minute, afterwards | Exact | An identical export of 120M rows in 89 s (60 s from local history). 600,000 sampled IDs replayed exactly in 88 s. |
| The archive's cost | 10% of capacity | **Not compared.** Profiles suggest 15% of the CPU time. |
| A restart afterwards | 10 s under load | 9.3 s, **without load** |
| An empty disk afterwards, at 1.98M/s | 60 s | **Not shown.** The sequencer routed to the node after 45 s, and substituted it intermittently for 53 s more. A `/readyz` probe recorded no success within 4 minutes, in which further moves began. The cause is not established. |
| Both with a tenth of the history; growth from 12 to 24 | | **Not run.** The preceding shrink to 12 was unfinished after 3 minutes, beside the export and the replay. |
| `random-ids` for 25 minutes | 2M/s | **1.38M/s,** with 236,997 unknown outcomes. Its verification was interrupted. |
| All nodes destroyed at 1M/s, and restored into 12 | 180 s | **190 s,** with nodes 65% idle. It lost the last 12 s. The export, all 40M balances and 132,591 replayed IDs were exact. |

During `peak`, nodes were 25 to 45% idle, the process took 20 to 30% and the kernel 30 to 35%. Three or four nodes were substituted at a time.
The archive was about 22 of a node's 48 MB/s of traffic. Next: repeat on otherwise idle hosts, share one replica's verification before a deletion, and run more
paced deletions at once.

Earlier builds, with 9 to 13 minutes of history, served 62 s after an empty disk, and grew from 12 to 24 nodes in 56 s at 1.1M/s.

**Past the filters' memory.** Three one-core VMs whose 16 MiB hold about 10M IDs. Closed loop, 4M accounts, no archive, no violation:

| Random IDs, in millions | 10 | 20 | 30 | 40 | 60 | 80 | 100 | 120 | 150 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Thousands per second, over the preceding 10M | 714 | 435 | 303 | 256 | 213 | 189 | 141 | 137 | 102 |

The rate does not level off. Disk reads rose from 2,300 to 9,000 per second as the index left the page cache, and merges from 9 to about 20% of the CPU time.
At the end, 300,000 time-ordered IDs per second had a p99 of 492 ms beside 58,000 random ones, and 100,000 had 285 ms.

**A faulty archive,** on one machine:

| Fault | Old payments | New payments |
| --- | --- | --- |
| 0.5 s per request | An identical export of 2M rows in 108 s, and 3,333 exact replays in 115 s | p99 237 ms at 50,000/s |
| Half of the requests get 503 | Exact too, in 92 s and 64 s | p99 230 ms |
| Stopped for 120 s under `bursts` at 200,000/s | 572,000 of 2.3M repeats were unknown. No violation. | All 44M were sent, with a p99 of 594 ms. The lag fell to 10 s within 20 s. |

Opening a day's history, 18,060 files, took 1.1 s in a debug build.

## Long runs on 16 machines

These first runs preceded the changes above. 16 one-core VMs, 40M accounts, 2 GiB of local history each. The archive was MinIO on five or six two-core VMs, which were saturated. One run each. The
build still moved replicas away from slow nodes, and its allocator's first arena added 1 GiB of resident memory.

**`peak` at 2M/s for 30 minutes** committed 1.98M/s, with no violation and no unknown outcome, and archived 114 GB.

| | Target | Measured |
| --- | --- | --- |
| p99 | 400 ms | **537 ms.** Three runs of 130 s had 373 to 391 ms, and two with a node's replacement 408 and 477 ms. |
| Disk, files and memory per node, in minutes 5 to 10, 15 to 20 and 25 to 30 | Flat | 3.1 to 3.2 GiB (at most 4.2), 100 to 180 files, 3.0 to 3.1 GiB (at most 3.4) |
| The archive's cost | 10% of capacity | Its threads took 9 to 10% of the process's CPU time. Capacity was not compared. |
| An export and a replay of the first minute, afterwards | Exact | **Both timed out after 30 s, without a row.** |

- Nodes started 54 snapshot transfers during the run. Their share of the p99 is unknown.
- Three exports of 108M rows in total and the replay of 541,481 IDs ran at the same time, beside the benchmark's verification. One node's
  `ArchiveRead` threads used 0.3% of its core, so they probably waited for MinIO. A query that is queued for 1 s is rejected. The cause is not established.
  One node with MinIO on loopback did not reproduce it: 8.2M archived rows were exported in 6 s, and identically in 8 s beside a replay of 79,000 IDs.
- Four nodes logged six segments as corrupt, all with "No such file or directory". In the two cases that were checked, the node later copied that
  shard again, so a reader probably outlived the removal of a moved replica.

| Serves after | Target | 1 to 3 minutes of history, at 2M/s | 30 minutes of history, **without load** |
| --- | --- | --- | --- |
| A restart | 10 s | 4.0 and 8.2 s | 3.6 s |
| An empty disk | 60 s | 41.9 s | 57.9 s |

Growing from 12 to 24 nodes at 1.5M/s, with 9 minutes of history, took 98 s from the start of four new nodes, and 55 s from that of the other eight.
That step's p99 was 2.7 s, mostly from its first 20 s, which followed a restart of the cluster.

An empty node first made no progress under load. It read the archive's directories with several requests each on one thread, the wait counted towards
the transfer's timeout, and the throttle could fall far below the log's rate. The table has the times after those fixes.

**`random-ids`, offered 2M/s for 25 minutes,** committed **1.71M/s** without a violation: 1.97M/s for six minutes, and then 1.5M to 1.7M/s. The p99 was over 500 ms from
the start. Cores were 20 to 45% idle. The cause is not established.

**Past the filters' memory.** `history_cache_mib = 4` holds about 10M IDs in this cluster. Closed loop, 4M accounts, no archive, the index in the page cache:

| Random IDs, in millions | 24 | 38 | 49 | 57 | 68 | 85 | 101 | 116 | 131 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Millions per second | 2.35 | 1.45 | 1.05 | 0.88 | 1.02 | 0.87 | 0.81 | 0.76 | 0.72 |

So the rate at 10 times the memory is about half of that at 3 times. Beside 0.53M random IDs per second, 300,000 time-ordered ones had a p99 of 283 ms.
Those two generators shared accounts, so their balances were not verified.

## The design in 0.5.0

- **Archive.** One replica writes a shard's blocks below the watermark as an object, create-only, and another compares it with its own.
  The sequencer then records only the end and hash of the shard's chain of objects. A replica may replace its oldest recorded segments with a
  *catalog* of their objects and ID ranges. The index stays local, so a new ID needs no archive. A snapshot has the catalog in place of those
  blocks, and its receiver accepts batches once it has indexed them.
  A replica drops a block only after it has verified or repaired its object, also in a snapshot or a move ([why](archive-repair.md)).

## Uploads, deletion and moves in 0.5.0

Every 10 s, one replica of each shard writes the shard's new blocks as one object. A second replica reads the object, and compares it with
its own blocks. Only then does the sequencer record it. An idle shard writes nothing.

The first [head](../docs/backup.md#one-copy-owns-a-ledger) creates the object `ID/archive-marker`. Nodes then write objects and delete local history only while it exists. So a lost mount, an empty
mount point and a wrong bucket count as an outage. So does an outdated copy of the archive: it lacks the last recorded head.
A copy that was made while nodes wrote can have that head and lack another object. It counts as the archive, and the object as [missing](../docs/archive.md#repairs).

Above the limit, a node deletes its oldest blocks, through the last one that an audit has found restorable. So a lost object stops all deletion until it is repaired or declared lost. Every replica first reads their objects whole, and [repairs](../docs/archive.md#repairs) a bad one.
Those reads are paced until history exceeds the limit by a sixteenth, and while uploads are behind. Blocks that are not yet recorded stay whatever the limit is,
so choose one above the history of 30 s.
While the archive is unreachable, history grows beyond the limit. A node whose disk is down to its reserve deletes all archived history, and so resumes
by itself once the archive is back.

| Also on the disk | Size |
| --- | --- |
| Logs and checkpoints | See [sizing](../docs/operations.md#sizing). |
| The index of random IDs, which is never deleted | 15 bytes per payment. Time-ordered IDs need none. |
| Filters for deleted IDs whose time is at most 2 minutes ago, or in the next 24 hours | 5 bytes per payment; normally none |
| The catalog of deleted blocks | About 1 MB per replica and day |

A new replica on a node with `local_history_mib` copies a sibling's checkpoint, its catalog and the blocks after that checkpoint or after the
archive, and then votes. While the archive fails, it copies all of the sibling's local history. If deleted blocks have random IDs, it reads those blocks from the archive to build its index. Its node is `recovering` until then, and a move waits for it.

A move also waits until its source has verified the objects of the blocks that the destination did not copy. So such a move does not finish
while the source runs and cannot reach the archive. To remove that node anyway, stop it, and keep its disk.

A replica that has fallen behind its siblings' local history keeps its own blocks. Without `local_history_mib`, it reads the missing ones from the archive.
While the archive fails, it copies the catalog and the index of the deleted blocks from a sibling, and then serves. It builds the index like a new replica if it lacks
over 16,384 of those blocks (55 minutes at the default interval), if the sibling runs 0.3.0 or older, or if the transfer changes to the other sibling.

One replica of each shard scrubs its objects, oldest first; while that node is down, their age grows. A pass reads at least 0.5 MiB/s per node, and at least as fast as

## Summary of the long runs

One run each, on 16 one-core VMs with 40M accounts. The VMs shared their hosts, and the archive, MinIO, was nearly saturated.

| Run | Result |
| --- | --- |
| 2M/s offered for 30 minutes, with `local_history_mib = 2048` | 2M/s for five minutes, and 1.86M/s overall. The backlog raised the p99 to 137 s. |
| Per node in that run | 2.3 GiB of memory throughout. Disk use rose from about 3.2 to 4.4 GiB. |
| Its first minute, read from the archive afterwards | An export of 120M rows in 89 s, and retries of 600,000 IDs in 88 s |
| 2M/s offered for 25 minutes, with random IDs | 1.38M/s, and 236,997 unknown outcomes. Its verification was interrupted. |
| An emptied node after the first run, at 1.98M/s | Not seen ready in 4 minutes ([known-15](bug-known-15-emptied-node-stays-unready.md)) |
| A [restore](../docs/backup.md#restore) into 12 nodes | 190 s |
