# The cost of a block and of a poll

## Problem

With 60 shards, a block cost a node 1.4 ms plus 120 us per active shard. Early cuts multiply that cost, and the target was 2 ms.

Profiles of three local nodes, in percent of the nodes' CPU time. Other programs saturated the machine, which makes every cache miss dearer.

| Part | `peak`, 50k/s, 20 ms blocks | `national`, 50k/s, 200 ms blocks |
| --- | --- | --- |
| The event loop | 65 | 38 |
| of that: summing history's memory blocks at each tick | 9 | 2 |
| asking every replica for tasks and missing data | 9 | 6 |
| the log's index | 9 | 2 |
| decisions | 4 | 3 |
| encoding, decoding, TLS and sockets | 9 | 10 |

**The guess was wrong that messages need grouping.** A poll already sends one frame per peer, a job already covers all shards, and a log write all records.
Encoding and decoding all peer messages took under 3%. The time goes to visits: each step of a block touches each shard's state once, and finds it evicted.
So the formats stayed, and the visits became fewer and shorter.

## Changes

| Change | Before | Now |
| --- | --- | --- |
| Ready replicas | Each poll asked each replica for a task of nine lanes, and for missing data. | A replica's `Readiness` is cached until its next mutable access. Builds with debug assertions still ask the others, so the simulator checks it. |
| Waiting queries | Each poll rotated each queue. | A queue knows its lowest required block. |
| The log's index | Trees of all retained entries and blocks. An entry took about ten searches. | Runs of consecutive keys, with the newest found first. |
| Decisions | Each round sent and copied all entries' exceptions, once per earlier copy. | A round sends only the entries that it changed, and copies are compared in place. |
| Small batches | Two allocations per decoding, and four decodings per batch. | None up to eight legs. |
| Thread cache | Allocation took 11%: mimalloc returns a block that another thread frees to its owner, which then misses the cache. | A thread first reuses the small blocks that it has freed. |

Hashes for decisions were not needed: equal copies are short, and a comparison costs less than hashing both.
One sorted deque per stream was rejected before it was built, because a catch-up inserts thousands of entries before the newest ones.

## Results

Node CPU time in ms, of builds without LTO that ran at the same time on the same six cores. The first five changes were measured only together.

| Load | Before | Without the thread cache | With it |
| --- | --- | --- | --- |
| `peak`, 50k/s, 50 ms blocks, 6 s | 7,205; 7,752 | 6,201; 6,792 | 6,010; 6,648 |
| `national`, 30k/s, 8 s | 9,695; 9,357 | 8,611; 8,339 | 8,159; 7,980 |

## A second snapshot

The smaller decisions changed the timing of the recovery with unscaled snapshot chunks, which then installed 25 snapshots for 24 shards. A quarter of its seeds had always done so.
After a snapshot, the replica asks its siblings for the next blocks. Only the snapshot's source has leased them. The other sibling answered that it lacked them,
the stalled source missed one timeout, and two failed requests started another snapshot.

A sibling that is neither silent nor has denied the block is now asked three times. One of 12 seeds failed before that, and none with it.
