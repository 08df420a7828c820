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
| `peak`, 50k/s, 50 ms blocks, 6 s | 7,205; 7,752; 6,663 | 6,201; 6,792; 6,066 | 6,010; 6,648; 5,887 |
| `national`, 30k/s, 8 s | 9,695; 9,357; 9,711 | 8,611; 8,339; 8,439 | 8,159; 7,980; 8,148 |

**The target of 2 ms is missed by far.** The slope of CPU time between 200 ms and 50 ms blocks was 13.0, 13.1 and 11.9 ms per node and block, without LTO.
Release 0.4.0, with LTO, had 13.9, 14.7 and 13.0 ms beside it, and has 9 ms on a quiet machine. That slope includes the clients' batches, which shrink with the blocks.

The remaining profile is flat. With early cuts at 50k/s, the event loop has 60%, the executor's lanes 25%, the log 8% and the ID check 5%. No function of the loop has over 2.5%.

| Not tried | Share that it addresses |
| --- | --- |
| One entry and one log record for all shards of a writer. Cuts, acknowledgements and the index would then be per node. It changes the cut, the log's format and the catch-up. | About 15% |
| One request per node instead of one batch per shard, whose checks are per batch | About 8% |
| Encoding a response frame once. The send queue now measures it first. | 1.5% of `national` |

## A second attempt

[Inline jobs](inline-jobs.md), [less work per payment on the loop](loop-work-per-payment.md) and [frames that follow outcomes](early-cuts.md#frames-that-follow-outcomes), beside `14d9c165`.
The newer build also has the admission window and changes of the executor and of reads. Three one-core nodes with 60 shards and 2M accounts, on disk, with LTO, in three alternating runs of 7 s.
Two such clusters ran at a time on an otherwise idle 32-core VM. Its host delayed the first and third run of `14d9c165`.

| Measure | `14d9c165` | After | Target |
| --- | --- | --- | --- |
| CPU time per node and block, as the slope from 200 to 25 ms blocks at 50,000/s, ms | 9.8, 7.6, 5.9 | 7.1, 7.8, 7.2 | 2 |
| p99 with early cuts, ms: `peak`, 50,000/s | 45, 20, 27 | 25, 17, 22 | 15 |
| `peak`, 1.8M/s | 655, 194, 659 | 197, 115, 274 | 50 at 80% of capacity |
| `contended`, 0.6M/s | 465, 195, 279 | 153, 307, 377 | 100 |
| `national`, `--rate 125k` | 155, 121, 93 | 108, 79, 94 | 100 |
| CPU-s per million writes of that, with 200 ms blocks | 14.4, 12.9, 11.4 | 10.4, 10.1, 11.1 | 5 |

**The fixed cost did not fall measurably.** With early cuts at 50,000/s, the tasks now have 37% of a node, the loop's bookkeeping 37%, and sockets, wake-ups and the log the rest.
Per shard, that bookkeeping is the log's index (7%), decisions and digests (5%), the exchange (3%) and the sequencer's reports and cuts (5%).
Six shards took 2.8 ms per block where 60 took 6.3 ms. So 2 ms needs a node to execute and log its shards as one unit, and no grouping of messages reaches it.

## A second snapshot

The smaller decisions changed the timing of the recovery with unscaled snapshot chunks, which then installed 25 snapshots for 24 shards. A quarter of its seeds had always done so.
After a snapshot, the replica asks its siblings for the next blocks. Only the snapshot's source has leased them. The other sibling answered that it lacked them,
the stalled source missed one timeout, and two failed requests started another snapshot.

A sibling that is neither silent nor has denied the block is now asked three times. One of 12 seeds failed before that, and none with it.
