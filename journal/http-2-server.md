# A client per thread, and an HTTP/2 server with one task per connection

## Problem

With half of `national` over HTTP, an idle 32-core machine committed 106,000 to 131,000 of 300,000 writes/s, with a p99 of 20 s and idle cores.
A small request cost a gateway 38 to 70 µs, against a target of 8 to 10 µs with the nodes. [Tuning](http-cost.md) had left a flat profile.

*Idle* figures are from an otherwise idle 32-core VM, with LTO. *Shared* ones are from reserved cores of a VM with a load average of 50 to 120, without LTO. Each is one run.

## The collapse

Several feedback loops made a backlog expensive. They were found by profiles and by reading the code, and not measured one by one.

| Loop | Remedy |
| --- | --- |
| All threads took the lock of one client, and that of the connection table for each response that waited. | A client per busy thread. Only a response that its peer does not take is charged. |
| Whenever tokio's budget of 128 operations ran out, the generator polled all its ready requests in vain, which is quadratic in a burst. | The generator's task and a connection's task have no budget, and bound their own turns. |
| The generator sent each rejected request again every second, with 10 s of writes outstanding. | A window per caller. Waiting items fill whole batches, so a backlog makes an item cheaper. A caller leaves a gateway that answers 429. |
| A saturated thread left requests in its sockets, where no limit on memory saw them. Writes waited behind reads. | A thread sheds the reads of busy tokens while its tasks wait over 100 ms. |

The first version shed reads once a thread had not been idle for 200 ms. That cannot end: shed callers pause for 1 s, and their backlog then keeps the thread busy again.
With ten times the lookups at 200,000 writes/s, reads had a median of 6 s while half of the 10 shared cores were unused by the run.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| Which client does a request use? | One shared client is a lock and two wake-ups per request. One per thread multiplies frames and barriers: at 2,000 current reads/s, eight took 1.7 cores of the nodes. | A thread uses its own above about 3,000 requests/s, and else the second thread's. Pages and batches above 256 KiB use the first thread's: when small requests shared that one, a payment beside bulk batches took 3.5 s. Fairness among tokens is therefore per client. |
| What serves HTTP/2? | `hyper` spawns a task per stream, and `h2` locks its stream store at each step. Bindings of `nghttp2` would need unsafe code. | The crate `http2`: a stream is a slot of its connection's task, and each turn writes once. HTTP/1 stays with `hyper`. |
| What decodes headers? | For a path and a token, `loona-hpack` 0.4.3 took 49 to 59 µs, because it builds its Huffman table per string. `httlib-hpack` 0.1.3 took 1.6 to 1.8 µs, and panicked on two of three truncated blocks. `h2` keeps its decoder private. | Our own, at 0.4 µs, with the code table of `httlib-huffman`. |
| What routes a request? | axum's router cloned boxed services, and passed values through the request's extensions. A fast path beside it would check scopes in two places. | One table for all routes, built from the OpenAPI document. |
| Who paces multi-leg batches? | The gateway's rate per token was a second controller. With only the nodes' credits, bulk batches committed nine times as much, but another token's payment took up to 0.6, 1.2 and 1.4 s instead of 0.25 s: nodes see one credential. | A large multi-leg batch goes in slices, each after the previous one's results. That payment then took at most 0.23 s. Nodes that divide credit by token would need no slices. |
| How does a balance read get smaller? | An account has 600 bytes. Omitting its nulls would break callers, and a selection of fields would make every field optional in generated clients. | `POST /v1/balances/lookup`, with about 100 bytes. `national` uses it. |

The server is tested against `h2`, `nghttp2`, curl, Node.js and Go, with floods of resets, pings, settings and continuations, and by the fuzz target `http2_connection`, whose first 372,950 inputs found nothing.

## Results

The commit "Add switches that compare hyper's HTTP/2 server" has both servers with the same routes and clients. Idle, at 60,000 requests/s on 8 connections:

| Gateway, µs per request | `hyper`, 8 threads | `http2`, 8 threads | `hyper`, 1 thread | `http2`, 1 thread |
| --- | --- | --- | --- | --- |
| Single payment | 30.2 | 21.2 | 19.6 | 12.3 |
| Single read with `min_block` | 33.4 | 21.8 | 20.4 | 11.2 |

The payments had a p99 of 1.2 to 1.5 s in all four, which fits 429s from the pool of single requests. That held 14,000 of them, and was doubled.
With `h2load` saturating 4 shared cores, a read took 23 µs before and 7 µs after on 4 connections, and 30 and 15 µs on 500.

| `national`, half over HTTP | Offered | Committed | p99 | CPU-s per million: nodes, gateways, generator |
| --- | --- | --- | --- | --- |
| 14 shared cores, before | 300,000 | 84,000 | 30 s | 20, 53, 38 |
| The same with a client per thread, `http2` and the route table | 300,000 | 318,000 | 2.1 s | 14, 11, 10 |
| Idle, also with smaller futures and without the generator's budget | 600,000 | 562,000 | 5.3 s | 19, 14, 13 |
| The same | 1,000,000 | 258,000 and 262,000; with `hyper` 448,000 | 30 s | 20, 22, 34 |
| The same, with ten times the lookups | 600,000 | 354,000 | 11 s | 43, 36, 35 |

The last three rows predate the windows and the shedding. The smaller futures and the generator's joined writes showed no gain beyond the noise.

With the windows, the shedding and the route for balances, only shared cores were measured, of which other programs took a fifth or more. No run had an unknown result or a violation.

| Offered, on 12 shared cores | Committed | p99 of writes | CPU-s per million: nodes, gateway, generator |
| --- | --- | --- | --- |
| 250,000, two runs | 181,000; 254,000 | 10 s; 5.8 s | 12, 9, 9; 11, 9, 9 |
| 500,000 | 346,000 | 10 s | 9, 5, 6 |
| 500,000 without those changes | 121,000 | 30 s | 14, 12, 13 |
| 600,000 | 272,000 | 20 s | 9, 4, 5 |
| 200,000, with ten times the lookups | 222,000 | 0.6 s, and 6 s for lookups | 20, 16, 15 |

An overloaded run is cheaper per write partly because it drops reads. The p99 of 5.8 s at 250,000 is worse than the 0.5 s of an earlier run at 350,000 on 16 cores.
Whether the other programs or the pauses after a 429 cause that is open. The effect of the shared client on rare reads was not measured either.

The [manual's table](../docs/api.md#speed) is from the idle run above. As multiples of the 1.3 µs of a `peak` payment, which that run did not measure again:

| Operation | Multiple | Target |
| --- | --- | --- |
| Single payment; single read with `min_block` | 22; 20. On one thread 13; 10 | 8; 6 |
| Payment; read, in batches | 3.3; 2.5 | 2.5 |
| Hold with its capture | 16 | 6 |
| Refund; lookup | 14; 5.1 | 8; 3 |

## The limit, and what stands in the way

A single request has about 250 bytes in and 200 to 700 out. Among 60 others per turn it needs no system call of its own, and its parsing, hashing and encoding should take 2 to 3 µs.
The server is at 4 times that on one busy thread.

- **Wake-ups and cold caches.** The same load costs nearly twice as much on eight threads as on one, and a lone read costs 175 µs. Moving connections onto the fewest threads that carry them would gain up to 40%, also on the nodes.
- **A pending request leaves the caches.** The allocator and `memmove` have 15% of the profile, and no other function has 2%.
- **1M writes/s on 32 cores needs 32 CPU-s per million in all**, and the idle run took 46. The nodes also wrote 590 bytes per write to one disk.

A wrong guess: the idle machine was expected to need half the CPU time of the shared one. It needed more.
