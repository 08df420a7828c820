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

## Flow control

No controller was added. The admission limit assumes one block per interval, so a node reports a window's blocks as one load.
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
