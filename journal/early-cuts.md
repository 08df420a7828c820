# Early cuts

## Problem

At light load a payment had a p99 of 230 ms, nearly all of it the wait for the 200 ms timer. A shorter `block_interval` is no remedy: it multiplies every
per-block cap, and its fixed cost per block collapses a loaded cluster. A prototype that cut when the previous block was done reached 58 ms with 6 shards,
but committed only 2.0M/s when offered 3.3M/s, and refused 15% of `contended` instead of 4%.

## The cycle

| Option | Verdict |
| --- | --- |
| Flush when a cut arrives, and report again when its block ends (the prototype) | Two reports per block, and a payment waits for about three cycles. Not built again. |
| Flush when the block ends; cut when the watermark covers it | Chosen. One write and one report per block, and the watermark is the back pressure. |

The chosen cycle leaves the cores idle during its fsyncs and round trips. That costs no capacity, because the timer still cuts: once a cycle takes a whole interval,
the cluster runs exactly as without early cuts. For the same reason, the cut window and every other limit on the *majority's* backlog keep their block counts.

A majority that sets the pace leaves the third replica no slack, and that replica cannot merge blocks to catch up. So the leader waits for it as long again as the majority
took. That equals the factor at which a node is substituted as slow.

### Frames that follow outcomes

A client spaced its frames by a timer, so its last frame before a node's flush was up to one spacing old. The node answers a block just before it commits that block and flushes.
So a client now sends as soon as outcomes arrive. At 50,000/s, p50 fell from 13.0 to 11.6 ms in one concurrent pair, whose builds also differed in the controller and the executor.

### Two blocks in flight

The guess was that the idle time of a cycle matters as much as its fixed cost. "Try early cuts with two blocks in flight" flushes and cuts one block earlier, and is reverted.
Concurrent pairs on three one-core nodes, on tmpfs and without LTO, as p50 / p99 in ms:

| Load | One block | Two blocks |
| --- | --- | --- |
| `peak`, 50,000/s | 11.6 / 19 | 12.1 / 27 |
| `peak`, 1.5M/s | 79 / 426; 57 / 193 | 90 / 377; 73 / 156 |
| `contended`, 0.5M/s | 51 / 124 | 87 / 181 |

Under load, the cores were 91 to 97% busy with one block already, so the second only added a queue. It was not tried with a slow disk or network, where it may gain.

## Flow control

No controller was added. The admission limit of that time assumed one block per interval, so a node reported a window's blocks as one load.
Its service time is that of the longest block. The sum of the service times is near the interval at any load, so it would have read as saturation.

The load model, with 3 one-core nodes, 24 shards, 3 clients and `min_block_interval` 5 ms (`simulate-load --min-block-millis 5 --equal-speeds`):

| Load | Payment scale | 200 ms blocks | Early cuts | With paced callers |
| --- | --- | --- | --- | --- |
| `peak`, 50,000/s: p99 | 4 | 201 ms | 11 ms | 11 ms |
| `peak`, 1.3M/s (76% busy): p99 | 4 | 308 ms | 134 ms | 102 ms |
| `contended`, 0.5M/s (72% busy): p99 | 4 | 296 ms | 95 ms | 93 ms |
| `peak`, 2.8M/s offered: committed | 20 | 1.82M/s | 1.74M/s | not run |
| `contended`, 0.9M/s offered: decided | 20 | 0.68M/s | 0.74M/s | not run |

Near capacity, a cycle is the fixed cost of a block divided by the spare CPU time. Frames every 2.5 ms took a good part of that spare time, so a node now allows
each caller two frames per block latency ("paced callers").

## Caps

The executor keeps a window's usage in a sorted map of the capped accounts that it has touched, and lowers the staged account's caps by it. So the merge rule is unchanged.
A counter in every account would have cost memory and a checksum update for accounts without caps.

Blocks without a window record no usage, and neither does history. Instead, the first block after a change of the setting or a restore is dated in a later window.

`contended` refuses about two points more than with 200 ms blocks: 5.6% against 3.5% in the model at 0.3M/s, and 5.9% against 3.9% on real nodes.

- **Wrong guess: uneven windows.** A window holds three or four long blocks, so its demand varies. A timer cut dated at each window's last microsecond evened that out,
  but gave only 5.4% against 5.8%, and dates a block before its payments. It is in "End each window with a backdated timer cut", and reverted.
- **The likely cause.** One block sees the whole demand, and drops the largest payments. A window's blocks spend the allowance in order of arrival, so the same amount
  is refused in more, smaller payments. Refusing large payments early would break P6.

## What tests found

- An import sends rows that exceed a cap in several stages. Consecutive stages shared a window, and 8 of 10 rows were refused. A stage now waits for the next window.
- The window's number was in the state's digest, so every idle block changed it and siblings exchanged digests: 45% more frames on an idle cluster.
- The routes took the sum of a window's blocks as a node's processing time. Early blocks follow each other at any load, so that sum always exceeded the 50 ms below which no node is slow.
  At 50,000/s, a healthy node stayed a follower in three runs. A slow node also needed five whole windows for its first sample. The time is now per block.
- The sampled ID search ran for every eighth block, which took 2% of a node. It now runs every eighth interval.

## Scenarios under both settings

With early cuts forced on, 30 of 252 scenarios failed that passed without them. The processing time explained eight. Files that import `both_settings` now run each scenario twice.
These keep one block per interval:

| Scenarios | Reason |
| --- | --- |
| Local deletion, lost objects, and skipped entries | They wait for a few blocks to leave the ID window, which has 160 blocks at 20 ms. Local deletion after a load waits that long too. |
| A dropped reply; two payments that must share a block | The reply or the cut comes before their next step. |
| Frames per round, a catch-up with one block per answer, a count of log segments, a recovery within 1 s | Their limits probably scale with the number of blocks. That was not confirmed. |
| A wrong snapshot | With early cuts, it meets [snapshots-1](bug-snapshots-1-stale-source-is-asked-again.md). |
| `routes` and `followers` | In five, a slow node is not substituted within their 3 to 5 s. Two exceed a latency limit. |

## The design in 0.5.0

With [`min_block_interval`](../docs/concepts.md#early-cuts), blocks follow each other in a cycle:

1. A node that has finished a block with input flushes. One log write and one report serve that block's effects and the next one's entries.
2. The leader cuts once the watermark covers all input and a stream has advanced. It waits as long again for an executor that is behind.

- The timer still cuts when that cycle does not. So a backlog, or an idle cluster, has one block per interval.
- A block's cap window follows from its time and the configuration. Its usage is in the shard's effects, checkpoints and digest.
- A limit in time becomes a block count through the recent rate of cuts (`EarlyBlockCounter`). Outcomes depend on the ID window, so it assumes the setting's highest rate.
- Clients space their frames instead of using slots, and send when outcomes arrive.
