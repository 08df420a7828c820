# The history store

## Problem

History keeps every decided operation forever. It is the duplicate check, so a missed hit applies a
payment twice. It is also the source for lookups, export and replica transfer. The targets:

- at most 60 ns of CPU per time-ordered payment for check, append and flush together;
- at most 48 bytes per single-leg payment, and no memory growth with time-ordered history;
- random IDs at half of the system's throughput, and 10% random IDs at 80%. With about 600 ns per
  payment and replica for everything, that allows 600 ns and 150 ns more;
- a minority of random or clock-skewed IDs must not remove range pruning for the others.

## Method

`cargo run --release -p mergeledger-storage --example history_benchmark -- --help`. Unless stated,
one thread drives 24 shards with 5,000 payments per block, real files with direct I/O, and default
options. Times are CPU nanoseconds per payment, with the kernel's share. The hit count of every
check is verified.

The machine was a 32-core AMD EPYC VM with ext4, **shared with other jobs** (load average 10 to 75).
The same binary varied by 30% and more, and wall time, which includes waiting for the shared disk,
was 1.2 to 4 times the CPU time. Versions were therefore compared by alternating runs.

## Design

**Nothing time-ordered is ever sorted.** The first plan was an LSM tree of segments sorted by ID.
Sorting a block's IDs alone costs about 37 ns with library code, and segments sorted across blocks
scatter each block, which export and transfer then have to undo. That plan was dropped on this
arithmetic and not built. Instead:

1. A block is encoded once, at append, into pages of about 128 operations. The ID's hash selects the
   page. The same bytes serve from memory, from the segment, and in a transfer, so a flush is a copy
   and unflushed payments take 28 bytes instead of 48.
2. Each block picks a *dense range* from a sample of 32 IDs: the largest cluster, within one second
   of UUIDv7 time around its median. IDs in it are found by the range and a Bloom filter.
3. All other IDs are *outliers*. They go into a separate size-tiered LSM index of 12-byte entries
   (48-bit ID prefix, 40-bit hash, block). The index is derived data: a lost or corrupt run is
   rebuilt from local segments. Segments are never rewritten, whatever the IDs are.
4. A check splits its own IDs the same way. For the cluster, one cached page per run shows exactly
   that the run has no key in the cluster's range, so random IDs cost the others nothing per ID.

Alternatives rejected by reasoning, without measurements:

| Option | Why not |
| --- | --- |
| Classify by the UUID version bits | One hash-derived ID in 16 looks like version 7, and ULIDs and counters do not. |
| Dense means "near the block's timestamp" only | Counters, or a wrong sequencer clock, would send everything to the index. It is the first choice, with a dominant cluster as the second. |
| Dense means "any cluster" | One random ID in a one-payment block would widen its segment's range to everything. |
| No limit on overlapping ranges | IDs with a constant prefix would probe every block. Beyond 24 overlaps a block goes to the index. |
| Full IDs in the index | About 50 bytes per random payment in total. |
| A segment per checkpoint | A quiet cluster would create 170,000 files a day at one checkpoint per shard and minute. The checkpoint file holds the unflushed tail instead, and empty blocks need no file. |
| Transfer files | Replicas have different files, and merges change them during a transfer. Blocks are canonical, so the receiver asks for "everything after block N" from any sibling. |
| Cache file descriptors | 120 shards with a dozen runs each exceed a limit of 1,024. A call opens a file only when it must read it. |

## Changes, each by itself

Median of three alternating runs, second half of 30 million time-ordered payments. Compare only
within a row, because the load differed between rows.

| Change | Check | Append | Total | Kept |
| --- | --- | --- | --- | --- |
| Filter: from one bit in each of 8 words of a cache line, to a 5-bit table mask in 3 words | 20 to 15 | 47 to 39 | 88 to 74 | yes |
| Pages: from the columnar wire batch, to fixed-width rows written in one gather pass | 15 to 14 | 39 to 28 | 74 to 61 | yes |
| Probe 64 first words without a branch, then the survivors | 16 to 15 | 34 to 33 | 68 to 62 | yes, though within noise |

The new filter's false-positive rate at 24 bits per key is 0.010%. I had estimated 0.004%, and blamed
masks whose bits coincide; making the two mask tables disjoint moved it only from 0.0114%. Rows also
detach the permanent disk format from the wire format.

With random IDs, these did not help:

| Attempt | Result |
| --- | --- |
| The branch-free probe above | Check 318 before and after. The profile is one load instruction: a memory miss per run. |
| A separate loop that only loads the first words | Check 232 to 226, total 428 to 426. Reverted. |
| Sort each block's outliers at append, to binary-search them | Total 642 to 637, but it moves 30 ns onto the thread that executes blocks. Reverted. |
| Merge 8 runs at a time instead of 4 (mean over 80 million, one run each) | Maintenance 226 to 176, check 260 to 306, total 532 to 529. Kept 4, because the check is on the critical path. |

## Results as history grows tenfold

The figures for random IDs predate the changes in [`random-ids.md`](random-ids.md).
One run each, at a load average of 60 to 75. Each column is an interval of one tenth of the run.

| IDs | History | 1 | 2 | 4 | 6 | 8 | 10 | Bytes per payment | Resident MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Time-ordered | to 200 million | 89 | 65 | 81 | 73 | 63 | 75 | 28.3 | 116 to 122 |
| 10% random | to 150 million | 153 | 172 | 168 | 170 | 206 | 250 | 33.5 | 118 to 190 |
| Random | to 80 million | 332 | 449 | 629 | 602 | 549 | 824 | 43.7 | 170 to 421 |

A time-ordered payment is about 15 ns of check, 30 of append and 20 of flush. The best run, on a
quieter machine, took 47 ns in total, and the medians at a load of 12 to 32 were 61 to 64. So the
60 ns target is met only without competition for the core's caches. The first interval includes the
first touch of memory. The 10% mix costs 90 to 180 ns more, and random IDs 250 to 750 ns more: inside
the allowance at first, and at its edge by the end of these runs.

Each segment keeps an 80-byte summary in memory, which is under 1 MB per billion payments.

### Past the cache

Filters and fences take 3.25 bytes per outlier, so the default 512 MiB holds about 160 million per
node. Beyond that, a query without a filter reads its index page. Random IDs, 2 shards, 16 MiB of
cache (about 5 million IDs):

| Million payments | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Check | 234 | 325 | 975 | 1,425 | 1,842 | 2,179 | 2,475 | 2,776 |
| Total | 479 | 566 | 1,456 | 1,696 | 2,105 | 2,640 | 2,750 | 3,036 |

Resident memory stayed at 60 MiB. These figures are a lower bound: the kernel's page cache held the
index, and a partition received several queries per check. When neither holds, each ID costs about
one disk read per uncached run. Sustained random IDs need a larger `cache_bytes`, or more nodes.

The first admission rule loaded a filter into a full cache only for 16 or more queries. On review,
a cache full of unused entries would then have kept the filters of large runs out forever. Now every
sixteenth unfiltered query loads one.

### Other workloads

One run each, 20 to 40 million payments, at a load average of about 60.

| Workload | Total | Note |
| --- | --- | --- |
| 10% of IDs 60 s behind | 116 | They probe the stored filters of old blocks. |
| 10% of IDs 5 s ahead | 133 | The others later probe the index, where these IDs are. |
| 10% of IDs 0.8 s ahead | 97 | Inside the dense range, so more blocks overlap. |
| 5% duplicates from the previous block | 93 | About 550 ns per hit. |
| 120 shards, 3,000 payments per block | 73 | 470 to 510 MiB resident. |
| Account creations and mints, random IDs, 120 shards | 473 | 50 bytes each; 690 MiB resident. |

Export took 8 to 31 ns per payment for recent blocks, and 40 to 110 from cold segments (wall time).
A lookup of one old ID took 0.14 to 0.8 ms, which is its one or two cold disk reads.

## Against an LSM library

fjall 3.1.14 (`--features fjall-baseline`, `--engine fjall`), with one keyspace per shard, one write
batch per block, 16 MiB memtables, the same cache size and otherwise default options. It never
syncs and has no index by block, which favors it. It was not tuned further, and its background work
is counted only while a measured call runs. At 15 to 20 million payments:

| IDs | fjall | This store | fjall's bytes | fjall's resident MiB |
| --- | --- | --- | --- | --- |
| Time-ordered | 2,431 | 65 to 89 | 31.1 | 904 |
| 10% random | 3,725 | 153 to 172 | 31.6 | 608 |
| Random | 6,761 | 449 to 518 | 34.6 | 604 |

Its byte counts omit the journal and unflushed data. It wins in two places: random IDs take less
space, and a single lookup took 9 to 12 µs, with its files in the page cache. Its cost is per key
(a skip-list insertion, a journal record, a probe per level), while this store pays per block.

## What the tests found

- A snapshot receiver with one lost segment attached its later, intact segments in bounded steps, and
  meanwhile requested their blocks again. It now attaches all of them before the next request.
- Eleven bugs were planted in the store or the log and caught at once, among them a missing file or
  directory sync, a checkpoint accepted without its history, an unverified page, a wrong "no key in
  range" answer, and a run deleted under a reader. Two more survived: keeping the index of lost
  blocks, and the log's group digest. Each now has a test that catches it.
- The model test and the unreliable-transfer test each passed 6,000 cases.

## Known limits

- A block costs roughly 100 bytes of its own, so with fewer than about six payments per shard and
  block the total exceeds 48 bytes per payment.
- A lost segment discards the runs that extend past it, and they are rebuilt from the segments.
  With a large random history that reads most of it. A corrupt run is rebuilt inside `open_shard`.
- A snapshot response holds at least one whole block, so a block of more than about 35,000 payments
  in one shard exceeds 1 MiB.
