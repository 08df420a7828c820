# The gateway's CPU time per request

## Problem

With half of `national` over HTTP, 500 callers send about 150,000 small requests per second at 1M writes/s. One gateway took 75 to 88 µs per HTTP/2 request, and collapsed at 60,000 writes/s.
The targets are about 10 µs for a single payment and 8 µs for a single read, with the nodes. **They are missed by a factor of seven.**

All figures are from one 32-core machine with a load average of 55 to 150, in release builds without LTO. The nodes' time per batched payment is about 1.7 times that of an idle machine, and differences under 20% are noise.

## Result

`scripts/benchmark-http.sh --seconds 1 --rate-factor 0.75 --connections 64`, with the gateway on four cores, three times each in turn. The later build also has other changes to the nodes.

| Operation | Gateway before, µs | After | Nodes before, µs | After |
| --- | --- | --- | --- | --- |
| Single payment | 192, 71, 83 | 105, 58, 65 | 16, 8.5, 9.6 | 11, 8.1, 7.7 |
| Single read with `min_block` | 80, 66, 77 | 62, 71, 72 | Under 1 | 5.8, 7.2, 4.5 |
| Payment, in batches of 100 | 3.9, 3.2, 4.1 | 3.2, 3.7, 3.9 | 2.4, 2.1, 2.4 | 2.4, 2.6, 1.8 |
| Read, in batches | 4.9, 3.8, 4.9 | 3.4, 3.4, 3.9 | 1.1, 0.9, 1.2 | 1.1, 1.1, 1.1 |
| Lookup, in batches | 7.9, 6.0, 8.0 | 5.9, 6.1, 6.9 | 5.8, 4.4, 6.9 | 2.6, 3.2, 2.6 |
| Refund, in batches | 8.0, 7.6, 8.9 | 6.3, 6.3, 6.5 | 19, 16, 18 | 13, 14, 13 |
| Hold with its capture, in batches | 15, 13, 14 | 8.4, 9.5, 10 | 31, 25, 27 | 13, 17, 15 |

In `national` at 60,000 writes/s with two gateways, they took 141 CPU-s per million writes before (one run), and 72 to 92 after. At that rate a batch has one or two items.
With 9,000 connections a single payment took 100 µs, against 86 with 64 (one run, ten cores). The machine's limit on open files did not permit 50,000.

## Each change

| Change | Its own gain |
| --- | --- |
| A connection stays on one thread; no outer router; a write becomes a task only after a disconnect; the connection table's lock is rarely taken | Measured together. Single payments: 77 and 60 µs to 62 and 56, with 64 connections. None with 8 connections on ten cores. |
| One middleware instead of three | To 58 and 46 µs. Single reads did not gain, because their [frames became more frequent](read-path.md#reads-between-the-slots) in the same step. |
| One parser pass for holds and settlements, and no tracking of field names in valid objects | The gateway's columns of the last two rows |
| Account lists are written without `serde_json` | The gateway's column of batched reads |
| The client caches block times, and batches `ReadSettlements` | The nodes' column of lookups, as far as the other changes to the nodes permit a conclusion |
| Batches within the leg rate bypass the pacer's lock | With the lock, two of three `national` runs had a p99 of 3 and 8.5 s for writes, while reads stayed under 0.3 s. Without it, three runs on a saturated machine had 0.5 to 0.8 s, about like their reads, and the gateways took 49 to 50 CPU-s/M. |
| Removing a connection no longer scans all buffers | It was 17% of the collapsed gateway's time. Not measured afterwards. |

## Wrong guesses

- A quarter of the first profile was the allocator and wake-ups, so thread affinity was expected to halve the cost. But a gateway with one thread took 49 to 57 µs too.
- Fixed threads lengthen each handover of an asynchronous lock, which probably exposed the pacer's convoy.

## What remains

The profile of single requests is flat: the kernel has 31%, `h2` with `hyper` and `http` 15%, the allocator 10%, tokio 8%, and axum with tower 6%.
[A server without a task per stream](http-2-server.md) followed.
