# The duplicate check of random IDs

## Problem

The check runs between a block's cut and its first round, so the whole row waits for it. With random
IDs at 2M/s on 16 nodes, a node checks 80,000 IDs per block against 100 million stored ones after four
minutes. A profile at that size showed three costs:

- About 270 ns of CPU per ID: some 20 filters of memory blocks, some 7 filters of runs, and a sort.
- A false positive in 10,000 probes. Each is a disk read, unless its run is among the recent files.
- A full cache refused the filters of new runs, so the next check read them from disk. Late
  time-ordered IDs fill the cache with filters that are never used again.

## Changes, each on top of the previous

`history_benchmark --shard-count 8 --block-operation-count 3333 --random-percent 100 --payment-count 32000000`,
which ends with as many IDs per shard as that node has. CPU ns per payment in the second half, median of
three alternating runs, on a machine with a load average of about 60. Files were on tmpfs, so **no disk
read is in these figures**. Runs of one binary differed by up to 35%.

| Change | Check | Append | Maintenance | Total |
| --- | --- | --- | --- | --- |
| Before | 269 | 28 | 180 | 477 |
| Partitions of 65,536 entries instead of 16,384: fewer cache lookups, more overlapping misses | 265 | 32 | 169 | 467 |
| A run's filter has a 16-byte bucket and four words, and buckets are loaded in a loop of their own | 220 | 30 | 185 | 437 |
| One filter over all memory blocks | 171 | 55 | 178 | 403 |
| A distribution sort for queries and new runs | 148 | 51 | 161 | 358 |
| That one filter is updated in two loops, so that the misses overlap | 146 | 41 | 157 | 344 |

The larger partitions' gain is within noise; an earlier series had 304 to 266 for the check. That series
let the allocator return freed memory, which the server does not, and there the larger merge steps
cost 90 ns of page faults. With 10% random IDs the check fell from 55 to 37 ns and the total from 131 to
105. Time-ordered IDs did not change (80 and 69). Two thirds of the index search are now the loads of
the buckets, about 9 ns per run, so only fewer runs would make it much faster.

### False positives

Simulated with 65,536 keys and ideal hashes, at 24 bits per key:

| Bits set in adjacent words | In independent words | Pass the first cache line | False positives per million |
| --- | --- | --- | --- |
| 5 (the block filter's layout) | 2 x 5 | 3.3% | 37 |
| 5 | 6 x 2 | 4.0% | 13 |
| 6 | 5 x 2 | 2.0% | 16 |
| 3 + 3 | 5 x 2 | 1.6% | 13 |
| **4 + 4** | **4 x 2** | 0.5% | 18 |

The real filter has 24 per million, where the previous one had 100. Every key that passes the first line
costs further cache misses, which decided between the rows. Blocks keep their filter, because it is
built on the thread that executes. Ribbon and binary fuse filters would save a fifth of the memory, but
need two or three cache lines per probe and a costlier build at each merge. They were not built.

### The cache

| Change | Gain |
| --- | --- |
| New filters always enter the cache, and count as used once | In `filters_of_new_runs_replace_unused_cache_entries`, 40 checks make at most 4 disk operations, and 12 if the filters enter as unused. |
| The flush size depends on the shard alone | Not measured by itself. It varied by segment, which averaged out: all shards began their largest merge together, and cached the filters of inputs and output at once. |
| `history_cache_mib` in the node file | The limit was a constant. |

Past the cache, with 100 IDs per check, 4 MiB of cache and 6 million IDs, the check fell from 9,820 ns
to 3,408 with the first table's changes, to 2,735 by searching an index page without decoding it, and to
2,290 with the new admission rule. With 3,333 IDs per check, a partition has enough queries to load its
filter, and the page search gained nothing.

## Through a real node

One node with one core and 24 shards, on the same shared machine; the method is in
[the figures](history-runs.md). The older version ran once, so this is only indicative.

| Measure | Before | After |
| --- | --- | --- |
| Closed loop at 100 million random IDs, payments/s | 0.77M | 1.17M to 1.31M |
| The same at 260 million, past the cache | 0.21M | 0.41M to 0.53M |
| 400,000/s for 25 s at about 100 million: p50 and p99 (one run each) | 195 and 293 ms | 170 and 270 ms |
| Then 640,000/s with 10% random IDs | 202 and 330 ms | 176 and 285 ms |
| Then 800,000/s, time-ordered | 178 and 276 ms | 229 and **19,399** ms |

The last run stalled, as did one repetition of the older version at 450 million time-ordered payments.
Each time the kernel's pressure averages, read minutes later, fitted an I/O stall of the whole machine.
The cause was not established.

## Known limits

[`index-memory.md`](index-memory.md) replaces the filter and the cache rules above, and addresses these.

- Past the cache, the excess filters are read again for every block. The cost grows with the excess,
  up to one page read per ID and uncached run.
- After a restart the first check loads all filters, 3.25 bytes per stored random ID. Loading them when
  the shard opens would delay the replica's vote by as much, so it was left.
- The reads of false positives are serial within a shard.
