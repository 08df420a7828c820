# A gateway limits each token's pending cost while a queue persists

## Problem

A gateway's only limits were memory sizes, which hold seconds of work, and requests that waited for the tokens counted against none
([capacity-1](bug-capacity-1-gateway-overload-collapses.md), [-4](bug-capacity-4-short-halt-stops-loaded-gateway.md), [-6](bug-capacity-6-unauthenticated-requests-are-unbounded.md)).
The scripts of capacity-1 and capacity-6 no longer showed that, because the gateway had become faster than their generators. An open-loop generator in C, with raw HTTP/2 frames, did.

All figures are single runs on four reserved cores of a VM with a load average of 70 to 120, without LTO. The gateway had one core, and three nodes shared one or two.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| Where is the lease renewed? | A task on the request thread needs about 15 passes of its run queue, so it fails from 70 ms per pass. On another thread with the same client, its frames would still wait for that client's tasks. | One thread with its own client, for all threads. It installs the tokens, the configuration and the lease in each client. |
| What shows an overload? | A request's latency includes long blocks and distant nodes, which is the mistake of [capacity-2](bug-capacity-2-slow-nodes-lower-admission.md). The longest wait of a task shows every burst of a block's replies. | Two queue delays: the *shortest* wait of a timer task in 250 ms exceeds 20 ms, or the client's oldest unsent item is 300 ms plus a block interval old. |
| What is rejected? | Rejecting everything while the delay is high lets the queue run empty. A probability ignores who causes the load. | A request of a token whose pending cost has reached a limit. One limit for all tokens cuts the busiest first. It falls by 10% per period with a queue, and rises ever faster without one. |
| When? | Dropping a queued operation would answer 429 for one that an earlier attempt has sent. | Only before the handler starts. |

The first three were decided by reasoning. The limit replaced the shedder of reads, which worked only beside pending writes. No probe runs until a token has 1,024 pending.

## What failed

| Version | Result | Change |
| --- | --- | --- |
| The limit fell while the thread had a queue. | At 250,000 single payments/s on 20 connections, rejections alone filled the thread, and commits fell to 3,000/s. | A lower limit must leave half of the thread to admitted requests. 300,000/s then committed 50,000/s. |
| Rejections were immediate. | `contended` retries on each of 2,000 HTTP/1 connections. The gateway discarded 13,000 bodies per second, on 0.86 of its core. | A rejection waits 600 ms. That left 500 to 700 per second, and 0.45 of the core. |
| Every rejection waited. | Single payments at 200,000/s over HTTP/2 committed 39,000/s instead of 55,000/s. | Small requests over HTTP/2 are rejected at once. |
| A connection's turn took all of a 64 KiB read. | Beside 1,000,000 reads in flight on 200 connections, another token's payment took 2 to 3.4 s. | A turn starts at most 256 requests. It then took 0.8 to 1.4 s. |

## Results

| Offered on 200 HTTP/2 connections, for 15 s | Before | With the lease's thread and the first limit |
| --- | --- | --- |
| 250,000 single payments/s | Nothing committed in 17 consecutive seconds, 5.9 GB, and another token's payment took 37 s | 31,000 to 67,000/s, 209 MiB, and 0.85 s. 429 had a p99 of at most 0.27 s. |
| 1.2M payments/s in batches of 100 | 0 to 849,000 per second, a p99 of up to 7 s, and 4.6 s for 429 | 260,000 to 630,000 from the third second on, a p99 of up to 1.2 s, and 0.5 s for 429 |

`bench` then offered twice the capacity for 60 s, to three nodes on one core, at a load average of 140 to 240. **The target of 90% in every 10 s was missed.**
The capacity is from a run of 15 s: a closed loop for `contended`, and a rate near saturation for `national`. The nodes saw a `MemTotal` of 4 GiB, but had no enforced limit.

| Workload and port | Capacity | Offered | Thousands per second, by 10 s | Highest peak memory |
| --- | --- | --- | --- | --- |
| `national`, gateway | About 85,000 | 160,000 | 101, 97, 67, 102, 88, 67 | 1,369 MiB; the gateway 407 |
| `national`, nodes | About 29,000 | 70,000 | 29, 25, 26, 18, 20, 24 | 816 MiB |
| `contended`, gateway | 161,000 | 340,000 | 214, 170, 95, 154, 117, 67 | 1,373 MiB; the gateway 756 |
| `contended`, nodes | 98,000 | 200,000 | 74, 110, 101, 67, 60, 27 | 1,440 MiB |

No run had a violation, and no process exited. After each backlog, 20 consecutive writes took at most 0.25 s. The time to a 429 was not measured in these runs.
`national` counts outcomes, and `contended` the answered batches, as 300 payments each. From 30 s on, its generator abandons requests at their deadline, and their commits are not counted.
The nodes' core was saturated throughout. How much of the miss is due to the machine's other load is unknown.

## What stands in the way

A rejected single request takes about 3 µs, and a served one about 10. At twice the capacity, rejecting the excess therefore leaves 57% of the capacity. 90% would need a rejection below 1 µs.
Its profile is flat, and most of it is the parsing and framing that precede any decision.
A backlog in the sockets of fewer than about seven connections per thread makes no task wait. Flow control bounds it, and it gets no 429.
