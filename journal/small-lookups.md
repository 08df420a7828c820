# Small lookups of random IDs

## Problem

Under `bench --workload national`, the `historyquery` threads took 29 to 35% of the nodes' samples. A lookup has a few IDs per shard,
and most of them are stored. History was tuned for thousands of IDs, nearly all absent. Three costs did not depend on the ID count:

- Each lookup walked every memory block, and each stored ID passed the rolling Bloom filter and then probed every block's own filter.
- A hit decoded every earlier hold, settlement and actual leg of its page.
- A read of a recent file opened it and copied the section, although a copy of the file was in memory.

All figures are from a shared 32-core virtual machine at a load average of 110 to 150, where a cache miss is unusually slow.

## Changes

`cargo run --release -p mergeledger-storage --example lookup_benchmark`: four IDs per lookup, in blocks of 400 operations. CPU ns per ID,
as the median and the maximum of three runs. All versions ran concurrently. Each row includes the kept rows above it.

| Change | Recent | Any age | Absent | Verdict |
| --- | --- | --- | --- | --- |
| Before | 9,630; 10,837 | 17,353; 18,746 | 3,058; 3,264 | |
| A chained hash table from an ID's hash to its block replaces the rolling filter | 6,087; 6,241 | 14,844; 15,349 | 1,067; 1,114 | Kept |
| A memory block keeps its encoder's body offsets, and actual legs are skipped undecoded | 4,103; 4,366 | 14,599; 15,446 | 1,036; 1,094 | Kept |
| Sections of recent files are verified and read in place | 3,700; 4,096 | 8,990; 9,911 | 979; 1,096 | Kept |
| Holds and settlements of stored pages are skipped by counting varints | 3,798; 4,025 | 8,516; 9,135 | 1,027; 1,087 | Rejected: 5%, for a second description of their layout |
| Block numbers narrow the binary search for a memory block | 3,780; 3,986 | 9,415; 9,781 | 1,009; 1,051 | Kept for the nodes' profile: `get_block` fell from 107 samples to 33 |

Three local nodes, `national` with 2M accounts at 50,000/s, built without LTO. Samples in 10 s at 499 Hz, for each run. The first and
the last version alternated. The first run of "Before" was overloaded, and `bench` reported no run as sustained.

| Version | `historyquery` | `idcheck` | Node cores |
| --- | --- | --- | --- |
| Before | 3,005; 4,075; 3,441 | 539; 927; 735 | 2.81; 3.38; 3.15 |
| The hash table | 2,395 | 334 | 2.79 |
| Also the body offsets and the reads in place | 1,342 | 378 | 2.59 |
| Also the narrowed search | 1,591; 1,399; 1,606 | 386; 387; 392 | 2.57; 2.60; 2.64 |

The narrowed search's gain is below the variation between runs.

## What the hash table costs

It takes 12 bytes per unflushed ID instead of 2, and as before it exists only while lookups make it cheaper than probes. A bucket has a
32-bit Bloom filter beside its chain's head, so an absent ID still loads one word. A chain of over 16 entries falls back to probing every block,
which bounds the cost of chosen hashes and of large families.

`history_benchmark --shard-count 6 --block-operation-count 16000`, the writer's plus the replica's search between 10M and 20M payments.
CPU ns per payment, one run each:

| IDs | Lag | Before | After |
| --- | --- | --- | --- |
| Time-ordered | 0 | 16 | 18 |
| 0 to 2 s old | 16 | 54 | 73 |
| Random | 1 | 140 | 149 |
| Random | 16 | 156 | 178 |

## What remains

The profile is flat: the thread's wake-up, allocations, the bucket's cache miss, and the checksum of a whole page per stored hit.
An ID that a memory block has still probes the filter of every index run. A client's lookup could stop at its first hit, but the
cross-check must not. A page of a file that has left the recent copies still costs an `open`.
