# The cost and latency of balance reads

## Problem

At 2,000 single HTTP reads per second, three nodes with 60 shards used 0.9 cores without `min_block`. With it, the median was 23 ms, because
the client spaced its frames by 1 ms per key, which converges on the flush slots from 1,000 keys per second on.
The target is a p99 of 5 ms and 0.15 cores above idle, with or without `min_block`.

All figures are from one 32-core machine with a load average of 100 to 130, in release builds without LTO. Even 2 reads per second had a p99 of 5 to 45 ms there,
so **the latency target is unverified**. The idle nodes used 0.14 to 0.18 cores. Each run took 4 s, with a Poisson load over 256 connections to one gateway.

## Result

| Version | Runs | With `min_block`: p50, p99 in ms | Node cores | Without: p50, p99 in ms | Node cores |
| --- | --- | --- | --- | --- | --- |
| Before | 2 | 22 to 24, 55 | 0.18 | 8, 23 to 26 | 0.88 to 0.91 |
| The client's changes only | 2 | 2.7 to 3.1, 8 to 14 | 0.43 to 0.46 | 8 to 10, 20 to 28 | 0.90 to 0.95 |
| All changes | 3 | 2.4 to 2.6, 9 to 16 | 0.25 to 0.31 | 7 to 19, 16 to 55 | 0.51 to 0.80 |

Reads with `min_block` take 0.09 to 0.16 cores above idle. Their ten times lower latency costs CPU: the gateway went from about 0.22 to 0.4 cores.
Reads without it **miss the CPU target** by a factor of about four.

## Each change

| Change | Its own gain |
| --- | --- |
| The client spaces read frames by 250 µs per key, and at least 1 ms | The second row of the table, with `min_block`. From 4,000 keys per second on, and on a link that is busy with writes, reads still wait for the slots. |
| A barrier that several calls shared delays the next by 3 ms | It limits one client to 333 barriers per second. No measurable gain against the old nodes, whose barriers took longer than that on this machine. |
| The event loop answers up to 128 keys per poll, if the shard's lock is free. A poll after queries alone visits only the query lanes | From the second row to the third. The two parts were not measured separately. |
| A query job wakes one worker, and one more per 500 µs of remaining work. Verification prefetches its groups | In `national` at 50,000 writes/s, the `query` threads went from 0.33 to 0.24 times the samples of the `compute` threads. That includes the reads that moved to the event loop. The parts were not measured separately. |
| The account hash has no `array::map` and no iterator adapter | From 0.24 to 0.13. A build with LTO may have inlined them before. |

`national` used 2.5 to 3.2 node cores before and after, so the total gain is within this machine's noise. The `query` threads are now 3% of it.

An answer of the event loop waits for the verification of its block, as a task's does.

## Reads between the slots

A client that writes, or reads more than 4,000 keys per second, sent its reads only in its flush slots. It now adds up to 20 frames per block interval with only reads, if the node allows more than twice the slots that it uses.
Its operations still wait for their slots, so batches stay as large.

At 15,000 single HTTP reads per second with `min_block`, three times each in turn, the median fell from 37, 39 and 31 ms to 15, 12 and 10, and the p99 from 75, 78 and 69 ms to 32, 22 and 21.
The nodes' time rose from under 1 µs per read to 4.5 to 7.2, which is 0.1 cores. [The gateway's cost](http-cost.md) has the method.

Reads and operations shared the client's `max_pending_count` and the server's limit on requests. Each now has its own, so a flood of reads rejects no payment.

## What failed

The first design remembered each lane whose search found no task, until a replica changed. It also made a barrier's messages cheaper on every voter: 0.67 to 0.74 cores without `min_block`.
But a transfer waits for time and for its link, which change no replica. It was polled less often, and `emptied_node_recovers_although_unscaled_snapshot_chunks_stall_its_siblings`
needed 25 snapshots for 24 shards. The chosen design leaves a cluster without queries exactly as it was.

## Not built

- **A barrier without a log entry.** What remains of a barrier is an fsync on each voter and the wake-ups for its messages. Raft's ReadIndex would remove the fsync,
  but changes what a barrier proves about a voter that lost its disk.
- **A search of only the replicas that an input changed.** The searches are 17% of the event loop in `national`, or 4% of a node.
- **One query per node instead of one per shard.** It was estimated at 0.3 cores for 1.25M writes/s.
