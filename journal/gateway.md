# The gateway process

All figures are single runs of 12 s on one 32-core machine that other work kept at a load of 30 to 75.
CPU times are comparable between runs; latencies are only rough.

## Fairness among tokens

A gateway is one client, whose queue per node was FIFO. One token's backlog therefore delayed every other token, and its
bodies could fill the whole memory budget.

A window per token in front of the client was not built: it would be a second controller that guesses the credit, which the
client already knows. Instead, each token is a *caller* of the client (`Client::create_caller`), with its own batches.

- Each node's queue orders callers by start-time fair queueing on cost.
- One batch may overdraw the credit. Another caller may send without credit until it has had as much, so it does not wait for that debt.
- A token holds at most seven times the body memory that is still free.

| Highest or p99 latency of the small requests | One queue | A queue per caller |
| --- | --- | --- |
| Fake cluster, beside a backlog of 24 blocks (highest; bounds that a test asserts) | over 3,000 ms | under 500 ms |
| 3 nodes, 100,000/s beside eight uploads of 65,000 payments of 16 legs (p99) | 4,096 ms | 1,925 ms |

**Open.** The second row still misses 500 ms, and another run, with 400 connections instead of 2,000, had 4,719 ms. Nodes see a
gateway as one credential, so the leader aims for the saturated block latency instead of the shared one. The gateway would have to report
that only some of its callers are limited.

## CPU

`bench --rate 2M --connections 2000 --batch-size 300`, through two gateways to 16 nodes:

| Build | Gateway cores, user + system |
| --- | --- |
| Each operation's JSON is scanned three times | 4.44 + 0.91 |
| A batch of valid transfers is parsed in one pass | 3.42 + 1.40 |
| Bodies up to 256 KiB, not 32 KiB, stay off the blocking threads | 2.83 + 0.34 |

A batch with any other operation, or an error, is parsed again the general way, so it pays for up to one more pass.
No function now has more than 7% of the time. The last run committed the full rate, with a p99 of 290 to 1,458 ms by second.

## Bursts of multi-leg batches

One token posts batches of 60,000 payments of 16 legs on 12 connections, to the HTTP ports of three two-core VMs. Beside it, Rust clients
send 20,000 payments per second. Alone, they have a p99 of 236 to 245 ms. Each figure is one run of 28 s on new processes.

My first guess was that JSON competes with execution. These runs of 0.2.0 refuted it as the main cause:

| Variant | p99, ms | The token's payments per second |
| --- | --- | --- |
| As above | 1,073 | 122,000 |
| HTTP threads at niceness 19 | 2,261 | 162,000 |
| Through a gateway on another machine | 1,020 | 167,000 |
| Batches of 4,000 | 373 | 145,000 |

The trace showed block costs such as 0, 105, 0, 0, 118, 62 and 0 million, where batches of 4,000 gave about 25. The empty blocks keep
the admission limit high, so a whole batch enters one block. The fixes were tried on the admission window of 0.3.0:

| Change | p99, ms | Payments per second |
| --- | --- | --- |
| One conversion at a time, and HTTP threads at niceness 15 | 700 | 149,000 |
| Also submit over 1; 3 times the conversion's duration | 502; 381 | 111,000; 55,000 |
| Instead, a window of 131,072 legs | 354 | 103,000 |
| That window alone; with one conversion at a time; with niceness 15 | 399; 393; 328 | 103,000 |
| A rate of 250,000 legs per second and core | 438, 520, 496 | 88,000 |
| That rate, and all HTTP threads at niceness 10 | 340 | 88,000 |
| **That rate, and only conversions at niceness 10** | 422, 494, 434 | 86,000 |

Payments that wait for the archive would hold a window, and a window depends on the block interval. A rate has neither problem.
It exempts each payment's first leg, so plain payments are not limited. The last row's gain is within the noise. A low priority
for all HTTP threads gains more, but may delay small requests and health checks on a busy node, which was not measured.

On 16 one-core VMs with 40M accounts (`981ab1c`), with each connection at another node, the p99 went from 242, 256 and 240 ms to 313, 375 and 305 ms.
The token committed about 105,000 payments per second. The first two runs ended before their verification.

**Open.** Batches of 100,000 plain payments give 569 ms (676 in 0.2.0). A separate gateway does not know the cluster's cores, and
does not pace. Both need admission to limit a burst after idle blocks.
