# Retaining flushed blocks for lookups

## Problem

`national` has half a lookup per write, and nine in ten name a payment of the last two minutes. At 250,000 writes/s the `historyquery` threads took 20% of the nodes' samples, which is about 4 µs per lookup.
A shard flushes every few seconds, so nearly every hit took the path of the files: the filter of each run, a fence list, a slice of the index, a directory, and a page.
The copies of recent files hold 512 MiB, which is 5 s at 1.25M writes/s. Every older hit needed two dependent reads, and direct writes leave nothing in the page cache.

The limit is about 0.4 µs: three overlapping cache misses for the bucket, the header and the extent, and a page of 2.4 KB at 10 GB/s for its checksum.

## Options

| Option | Verdict |
| --- | --- |
| Larger copies of recent files | Not built. It removes the reads, but not the index's path, which took 2.7 µs with all files in memory. |
| Buffered writes, or reading each flush back into the page cache | Not built. The same, with a system call per page, and `peak` would pay too. |
| Flushing later | Not built. Checkpoints carry the unflushed blocks, and a lookup that finds the window's index locked probes every block. |
| A lossy cache from IDs to blocks | Not built. It cannot show that an ID is absent, so the ID check and the search for a family would gain nothing. |
| **Keeping the flushed blocks, with an exact hash table** | Chosen. |

## Design

- The flush inserts the IDs, so no search waits for an insertion or takes a lock. An ID takes 6.4 bytes in a table, and a search loads one cache line in each of about three tables.
- The retained blocks grow by each flush while the oldest quarter of them, and all earlier history, has one hit per 256 flushed IDs. Otherwise they shrink by as much.
  So they cover a third more than the age that lookups reach, and `peak` retains nothing.
- They take at most half of the index memory that the filters would leave during a full merge. A ledger whose filters fill the memory retains nothing.
- Each page is verified, as a file's is. A mismatch, or a family that fills 16 buckets, sends the lookup to the files.
- `local start` divides the default memory among its nodes. Each had assumed the whole machine, which only filters of billions of IDs could have shown before.

The first rule counted only hits in flushed blocks. So a shard's first flush under lookups was never retained, and its IDs stayed a fifth of the hits of a 30 s run.

The second rule counted the hits of every search. On saturated links 3% of the payments were resent, so `peak` retained its blocks, and three nodes grew by 870 MiB in 50 s instead of 410.
Only callers' lookups count now.

## Beside it

- A task searches once for all its lookups, and history queries no longer take the ledger's lock.
- The IDs of a small lookup form one list. One random ID had always been a cluster of its own, with a second pass over all runs.
- A range that spans a sixteenth of a partition is not checked against the run's pages. For random IDs that check never failed, and cost as much as the filter.
- Accounts and records in answers are encoded as groups instead of varints.

## Result

`scripts/benchmark-local.sh -- --workload national --accounts 24M --rate 750k --duration 26s` on an idle 32-core VM, without LTO. The versions alternated, and the host delayed both in the third run.
"After" has all changes of this file, which were not measured separately on nodes.

| Version | Sustained | Balance reads' p99, ms | Recent lookups' p99, ms | CPU-s/M | `historyquery`, cores | `coldidcheck`, cores | Node RSS, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | no, no, no | 987; 1,409; 2,195 | 1,647; 2,359; 3,359 | 18.3; 17.7; 18.5 | 3.6; 5.0; 3.6 | 0.38; 0.41; 0.42 | 5.5 |
| After | yes, yes, no | 87; 83; 121 | 75; 63; 117 | 15.5; 15.2; 16.5 | 2.6; 2.4; 2.4 | 0.09; 0.06; 0.09 | 6.8 |

The heap grows by the history's rate until it covers the lookups' age. On VMs that return free pages to their host, that first touch took 6% of the nodes' CPU time.

## Smaller pages

A hit verifies and scans a whole page. `lookup_benchmark --lookup-id-count 8 --shard-count 4 --block-operation-count 2000 --operation-count 1000000`, with the three sizes at once on a busy machine.
CPU ns per ID, as the median and the maximum of three runs:

| Operations per page, in a block with actual legs | Unflushed | Any age, retained | Append | Bytes per operation |
| --- | --- | --- | --- | --- |
| 32 | 1,131; 1,161 | 1,494; 1,529 | 83; 106 | 61.2 |
| **16** | 1,055; 1,087 | 1,216; 1,289 | 85; 115 | 61.8 |
| 8 | 982; 998 | 1,116; 1,128 | 90; 94 | 63.2 |

Each halving doubles the directories, of which a node without retained blocks caches 128 MiB. That is why 8 lost. From the files, in the page cache, an ID of any age took 7 µs in one run.

## What remains

A retained hit is three times its limit, and its profile is flat: the window's chained table is the largest part, at a tenth. On nodes a lookup still costs about twice what this benchmark shows.

| Not built | Estimate |
| --- | --- |
| A delay of up to 10 ms between the jobs of history queries, so that callers share a search | A task has 5 IDs at 750,000 writes/s. From 4 to 16 IDs, an absent one fell from 760 to 350 ns, and a recent one from 1,330 to 1,080. |
| The feed sends the stored pages | Decoding them and encoding batches is 2 to 4% of the samples. Pages are larger on the wire. |
| One query per node instead of one per shard | 144,000 queries per second at any rate, with 12 clients. At about 2 µs each, that is 2% at 1.25M writes/s. |
| Encoding a block's history after its last step | About 3 of that step's 20 ms. Lookups and the ID check would have to wait for it instead. |
| Reusing the logged batches as history | A lookup would read a whole batch, and need an index from IDs to rows. The executor also completes each settlement's record. |

## Evictions that came too early

An evicted block never returns, so its lookups read the files for as long as they reach it. A profile after 15 s of `national` had a fifth of the search's time there. The rule had two such cases, each of which now has a test:

- **The start of the lookups.** The oldest quarter of a short list preceded them and had no hits, so one flush evicted the whole list. While newer retained blocks have hits, a flush now evicts only old ones.
- **A flush without hits since the previous one,** as in a backlog. Surplus hits now pay for later flushes, of up to an eighth of the retained IDs.

The blocks may also take three quarters of the spare index memory instead of half. Only the first fix was measured on nodes, on tmpfs, in three alternating runs of 18 s at 150,000/s with 12 shards.
The functions that read files had 159, 144 and 135 samples instead of 244, 186 and 185. The `historyquery` threads gained nothing: they took 1.84 to 1.94 CPU-s/M instead of 1.66 to 1.78, while the unchanged main thread also took 7 to 10% more.
So other reads of files remain, and their cause is not traced.
