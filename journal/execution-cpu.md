# The CPU time of execution, from decoding to history

## Problem

Three local nodes took 13.5 CPU-s per million writes of `national`, and issue 54 asks for 7. Every replica repeats the `demand`, `compute` and `background` lanes, which took 45% of that.
**The changes below save about a tenth of those lanes, so they do not reach the target.** Every message, digest and stored byte is unchanged.

## Where the time went

`perf record -e cpu-clock` with frame pointers and thin LTO, of `5fbb0534`: one node on one core, 4M accounts, 160,000 writes/s in blocks of 1 s, which is 2,700 writes per shard and block.

| Stage | ns per write |
| --- | --- |
| Decode batches, and search the ID window | 127 |
| Duplicates, input checksum, first demands | 143 |
| Plan settlements, and their demands | 137 |
| Decode and reserve demands | 97 |
| Grants, releases, sweeps and results | 165 |
| Commit accounts | 67 |
| Commit holds, outcomes and effects | 104 |
| Encode history | 148 |
| Flushes, retained blocks and index runs; checkpoints. 110 of it is the kernel's writes to tmpfs. | 193; 59 |
| First touches of heap pages, in all three lanes | 183 |

No function had over 7% of it, apart from those touches. On twenty real machines at 2.1M writes/s, whose blocks exceed the second-level cache, the commit of accounts and the bodies of history pages had larger shares.

## Method

Old and new ran at the same time on one core of a 32-core AMD EPYC VM at a load average of 70 to 250. The same pair differed by up to 10 points between runs, and stages without a change by up to 8%.
The *benchmark* is `execution_benchmark` with the decoding of batches and the append to history added, 2,600 writes per shard and block, and 200,000 to 670,000 accounts per shard. Its digests and records were equal in every pair.
*Base pages* means that transparent huge pages were disabled, which stands for a machine with slower page walks.

## Changes

Each row has the stage that the change affects, in ns per write of `national`. The rows of a node are from one pair with all changes, before bursts were shortened.

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| Prefetching accounts in bursts | Benchmark, the step that reserves demands; the commit | 140; 179 | 134; 183 |
| | The same with base pages | 299; 391 | 239; 299 |
| History encodes bodies by kind and row, and copies them into pages. Actual legs are ordered without comparisons. | Node | 154 | 125 |
| | Benchmark, holds and captures only | 164 | 112 |
| Prefetching the usages that the last step checks | Node | 23 | 9 |
| No deltas are collected for a hold or a settlement | Node | 27 | 21 |
| A bucket of the holds' index is matched in 32 instructions, not 55 | Node, applying hold changes | 33 | 27 |
| Prefetching the bodies of settlements that are decided by family. Their results are sorted by radix, and releases are a list instead of two trees. | Node | 27 | 14 |
| | Benchmark with 30% refunds, the first grant step | 214 | 71 |
| A settlement's row has its parent. A family needs no allocation and no second search for its hold. | Node, planning | 78 | 68 |
| While a shard retains blocks, a flush has one allocation, which the retained blocks and the recent-file cache share | Node, bytes of resident growth per write, three pairs | 171; 141; 168 | 83; 57; 97 |

| All changes, as a ratio to `5fbb0534` | |
| --- | --- |
| A node's `compute` lane; its `demand` lane, four pairs | 0.83 to 0.92; 0.87 to 0.96 |
| Benchmark, `national`: huge pages; base pages | 0.84 to 0.99; 0.80 to 0.87 |
| Benchmark, 30% refunds; holds and captures only | 0.87; 0.88 |
| Benchmark, `peak`; `contended`; `checkout`; `pools` | 1.01; 1.01; 0.98; 1.00 |

### Bursts

A prefetch that misses the TLB retires only after its page walk, and the commit of an account takes about 400 instructions. So with one account's prefetches per iteration, no two walks overlapped.
This VM's host appears to map base pages: 8,000 cached lines take 5 ns each within 1 MiB, and 38 ns within 1 GiB of huge pages.

| Accounts per burst, in the commit | 1 | 4 | 16 | 64, one array at a time | 64, with loads |
| --- | --- | --- | --- | --- | --- |
| The last step without history: huge pages | 214 | 202 | 206 | 239 | 245 |
| Base pages | 391 | 307 | 283 | 283 | 298 |

Bursts of 16 looked best. But on a node, where each account misses about seven lines, the commit of accounts then took 106 ns instead of 75, and stalled at the loads.
We infer that the processor drops some of so many prefetches. A burst therefore has about 32 lines.
That final length was measured only in the benchmark, with `national` and with refunds. Every figure of a node, and those of the other workloads, are from bursts of 16.

### Memory

mimalloc 3 rounds an allocation above 80 KiB up to 64 KiB, after adding a header. Bodies of 100 to 200 KB took 1.16 to 1.40 times their size, and the recent-file cache's copies of exactly 256 KiB take 1.25 times.
So a retained byte took about 2.5 resident ones while the cache filled, and 1.3 afterwards.

In one pair whose cache was already full, the node grew by 109 bytes per write instead of 85. The holes that the set-up had left were probably too small for whole flushes.
In a run of 100 s, it reached 1,528 MiB instead of 2,246.

A shard that retains nothing, as under `peak`, still gets copies of 256 KiB. They probably explain 1.25 of the factor 1.5 of [memory-1](bug-memory-1-resident-memory-exceeds-its-bounds.md): 252 KiB take 1.02 times their size.
That was not changed, because the five tests of resident memory could not be run with it.

### Other mixes

Before the changes, in the benchmark, relative to `national`: all holds on one account took 0.9 times as long, 30% refunds 1.6 times, and 30% refunds of two payments per shard and block 1.5 times.
No cost grew faster than the holds of an account or the settlements of a payment.

## Tried without a gain

| Change | Result |
| --- | --- |
| A first loop that excludes the accounts with only credits, before their limits are loaded | 182 ns instead of 152 for that step. The extra visit of each record misses the TLB again. |
| The input checksum by kind of row | About 38 ns instead of 34 on a node. Its rows are still in the cache. |

## What stands in the way

The profile is flat: about forty loops take 5 to 30 ns each. A hold or a capture takes 650 to 740 ns, where a plain transfer takes 220.

| Not built | Estimate per write | Why not |
| --- | --- | --- |
| All fields of an account in one row, whose layout follows the fields in use | 30 to 70 ns | A ledger's first hold would copy every table, and pause all replicas at once. |
| Holds and settlements in arrays of their own, without a `Body` of 192 bytes and a box of 336 | 40 to 70 ns | `BodyView::Other` lends a `Body` to a dozen crates. |
| An account with only credits keeps its stored day | 15 ns | It changes effects, so it needs a second path for rules 5. |
| Hashing holds and captures without encoding them | 20 ns | It needs a second format of effects. |
