# The gateway's CPU time in `national`

## Problem

Two local gateways took 20 to 23 CPU-s per million writes of `national` at 300,000/s on an idle machine, against a target of 20.
[Earlier](http-cost.md) [work](http-2-server.md) had left a flat profile.

All figures are from five cores of a 32-core VM with a load average of 80 to 140, without LTO. The runs have an eighth of that size, with the same load per
thread and per caller: 62 callers and 37,500 writes/s on two threads. Successive runs differed by 10% and more, which hid every gain.
So a *pair* runs two gateways of one thread side by side, each with half of the callers.

## Where the time went

| Share of a gateway, % | 5 items per request | 22 items |
| --- | --- | --- |
| Kernel | 20 | 8 |
| Parsing batches | 12 | 22 |
| Writing results and payments | 3 | 8 |
| The client's connections and polls | 19 | 25 |
| CPU-s per million writes | 14 | 5.6 |

The largest function was `memmove`, with 5 to 9%. The same requests cost 12 CPU-s/M on one thread, 14 to 17 on two and 20 on five.
So a small request mostly pays for the cold caches after a wake-up.

## Each change

| Change | CPU time in a pair, relative to the build without it |
| --- | --- |
| A deserializer for valid requests, which also splits the batch; results and payments are written without `serde_json` | 0.84, 0.94, 0.87. With 15 items per request: 0.94, 1.10, 1.00, 0.94 |
| A busy thread polls its sockets at most every 1 ms | 0.97, 0.88 |
| **Every 2 ms** | 0.81, 0.82 |
| Every 4 ms | 0.71, 0.71 |
| Both changes, and the load shedding of the same day | 0.81, 0.76, 0.65, from 20.7, 19.1 and 17.3 CPU-s/M |

In one run of `scripts/benchmark-http.sh` each, the JSON changes took a batched payment from 3.3 to 1.9 µs, a refund from 5.2 to 4.2, and a lookup from 4.9 to 4.0.
Rows that they hardly touch also fell by 15 to 30% in that run, so only the payment's gain exceeds the noise.

A request passes through about three polls, so the interval should add 3 ms. In unpaired runs the median balance read took 31 to 32 ms without it,
and 36 to 37 ms with 2 or 4 ms. Reads are close to their limit of 100 ms, which is why 4 ms was not chosen.

The interval applies from 3,000 requests/s per thread on, so that sequential callers keep their speed: `h2load` with 1, 8, 32 and 256 connections lost at most 4% of its reads per second.
It is at most a hundredth of the least time between blocks, because it also delays the client's last frame before a cut.

**Cost.** Callers with a fixed concurrency pay for the added latency. With 4,000 concurrent reads on two threads, `h2load` got 161, 173 and 93 thousand per second on 4 connections, against 185, 184 and 93 without the interval.
On 500 connections it got 141, 150 and 144, against 152, 160 and 137.

## Wrong guesses

- A long turn that earned up to four polls without a wait was expected to remove that cost. It gave 125, 166 and 131 thousand on 4 connections, and 147, 147 and 131 on 500.
- Parsing fell from 22% to 11% of the profile, but the pairs with larger batches showed no clear gain. The differences between two cores exceeded it.
- HTTP/1.1 was expected to be the worst gap. With one request per connection, it costs as much as HTTP/2: 30 µs per read, and 44 µs per payment.

## Not built

- **Moving connections onto the fewest threads.** One thread instead of two saved a fifth, and the nodes about 2 CPU-s/M. But the threads of the full-size run are
  already a third busy, and a block's replies arrive as a burst, so fewer threads would lengthen the reads behind it.
- **A cheaper generator.** Its profile is flat too: `h2` with its system calls has 35%, and no other part has 10%.
