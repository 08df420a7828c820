# Client batching and flush timing

## Problem

On the target VMs a frame costs a node about 300 us of CPU, and a payment about 0.6 us. A client that
sends each call at once would use the cluster up on frames. A client that flushes on a plain timer
makes payments miss a cut by a few milliseconds and wait a whole block interval. The client must also
be cheap itself: a load generator pushes millions of payments per second through one thread.

## Design

- Operations of all callers are staged per shard, and sealed into one batch per shard at a flush.
  A batch remembers its origins as (call slot, index) pairs. The call table is a ring indexed by
  slot, so a payment costs no allocation, lock or map entry. One task per batch tracks the retries.
- Each node has four flush slots per block interval (two for rows above 8 nodes, one above 128; these
  thresholds come from the frame cost and are not measured). One slot lies a round trip plus 4% of
  the interval before the node's submit deadline, and the others precede it by quarters of the
  interval. Two evenly spaced slots were worse; see [scaling](scaling.md).
- A leaky bucket tells idle from busy. An idle client sends up to four frames at once. A client that
  uses every slot keeps the bucket full, so it never sends outside the slots.
- Reads use the same slots while the client is busy with payments. Otherwise each key delays the next
  read frame by 1 ms, up to the next slot. A sequential reader is hardly delayed, and more than
  1,000 keys per second to one node converge on the slots.

## Flush timing

Measured on the fake cluster of `crates/client/tests` (simulated time, 200 ms blocks, 70 ms from the
submit deadline to the reply, one call per millisecond). "Worst phase" is a timer that ignores the
deadline and happens to fire just after it.

| Flushes per block | Phase | Frames/s | Mean latency | Highest latency |
| --- | --- | --- | --- | --- |
| 1 | worst | 5 | 368 ms | 468 ms |
| 4 | worst | 20 | 218 ms | 318 ms |
| 1, 2, 4 or 8 | before the deadline | 5, 10, 20 or 40 | 178 ms | 278 ms |

The phase is the whole gain: with it, the number of flushes does not change latency at all. More
flushes help only by spreading transfer and validation over the interval, which the fake does not
model, and by bounding the loss to 50 ms when a frame misses the deadline. That is why four remain.

Estimating the deadline:

- Every response frame gives a sample, and delay only makes a sample later. The plain minimum does
  not exist modulo the interval: a frame delayed by 120 ms looks 80 ms early. The client takes, among
  the last 8 samples, the one that explains the others with the least total delay. It follows a
  real shift within 8 frames.
- The lead first used each node's lowest probe round trip. One sample of 110 ms then moved every
  flush by 110 ms until the next probe, which a test with delayed frames found. It now uses the
  minimum over all nodes, and takes four samples early, inside frames that are sent anyway.

On real nodes, leads of 8, 20 and 40 ms showed no consistent difference (on a machine at a load of
about 100). Per-second p99 there is either about 270 ms or about 460 ms. A late client frame cannot
explain the latter, because it holds only the last 50 ms of payments, which then take about 300 ms.
460 ms matches a node's one flush per block missing the cut.

A Nagle-like rule for reads (send at once if nothing is in flight) was rejected on paper. Reads return
in a millisecond, so it sends 1,000 frames per second at any high rate: 30% of a node's core per client.

## Several threads

`client_cpu threads` pays through one client, with IDs from `generate_payment_id`. Millions of payments per second, as
medians of three runs on an idle 32-core machine, against a node that executes nothing:

| Threads | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| Calls of 1,000, IDs under the global lock of `Uuid::now_v7` | 5.0 | 4.9 | 3.4 | 2.8 |
| Calls of 1,000, one ID context per thread | 4.8 | 5.9 | 6.2 | 5.7 |
| Calls of one payment | 0.48 | 0.48 | 0.43 | 0.45 |

Staging, encoding and results run under one lock, so one driver gains nothing beyond two threads. A driver per thread would multiply the
frames per node, like separate clients. So the client adds a driver for each 1.5M payments/s that it is offered, where a call counts as 16, and only a
thread that finds the earlier drivers locked uses it. Medians of three alternating runs on an 8-core VM with steal time, which also ran the node:

| Threads | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| Calls of 1,000, one driver | 3.2 | 3.7 | 3.5 | 3.9 |
| **Calls of 1,000, up to eight drivers** | 4.2 | 7.5 | 12.6 | 13.3 |
| Calls of one payment, one driver | 0.29 | 0.30 | 0.25 | 0.25 |
| **Calls of one payment, up to eight drivers** | 0.27 | 0.39 | 0.55 | 0.66 |

Single calls still share the caller's semaphore; that was not profiled. Merging small calls before the lock was not built, because it does nothing for batches.

## CPU per payment

`cargo run --release -p mergeledger-client --example client_cpu` reports the CPU time of the client's
thread, with TLS and system calls, for 120 shards. The machine was a shared 32-core VM at a load of
10 to 20, so runs vary by about 15%. The baseline is the same loop without the client.

| Load | Total | Baseline | Client |
| --- | --- | --- | --- |
| 2M payments/s in calls of 2,000 | 157 ns | 24 ns | about 135 ns |
| 500k payments/s in calls of 500 | 245 ns | 92 ns | about 155 ns |
| 100k payments/s, one task and call each | 5.7 us | 1.2 us | about 4.5 us |
| 100k reads/s in calls of 100 | 0.9 us | not measured | |
| 100k reads/s, one task and call each | 4.6 us | not measured | |

All of these send 20 to 22 frames per second. A call costs a few microseconds, spread over its channel,
its task and cache misses on them, so high rates need `submit_batch`, `submit_streaming` and
`read_accounts_independently`.

At 2M/s a third of the time is in staging, nearly all of it store misses: 120 shards with two write
streams each, over 5 MB per slot. Recording results takes 12%, and encoding 12%. Changes tried, as
medians of five interleaved runs:

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Reserve each call's result vector | 156 ns | 156 ns | no |
| Then also push a row's fields, to avoid a copy through the stack | 156 ns | 166 ns | no |
| Construct each result in place instead of cloning one (by itself) | 165 ns | 157 ns | yes; within the noise |

The guess that a store-forwarding stall serialized the misses was wrong: the samples only moved to
other stores. Not tried: staging only the origins and gathering the rows at the flush, and run-length
encoded results. Each removes a 48-byte write per payment.

## The design in 0.5.0

A frame costs a node far more than an operation does. An idle client sends at once. A busy one sends to each node in a few slots per
block interval, the last just before the submit deadline that every response announces.
It takes more slots while its frames are large, which spreads a block's bytes over the interval. A node with many callers allows each
fewer slots, and then has them skip intervals. It also sends each of them a block's responses in one frame, and keeps them while it
follows. They tolerate more lateness, and each that leaves moves to a single other row ([why](many-clients.md#frames-on-separate-machines)).

While a node has few callers and spare credit, these frames also carry probes, so a client leaves a silent node within about one interval.

Between nodes with several cores, large frames share a few parallel connections, and small ones have their own ([why](bulk-connections.md)).
