# Choosing replica moves

## Problem

Adding, removing or losing a node moves replicas, each with its whole history. Few moves are cheap. But
a node replicates to every node with which it shares a shard, so ranges that are contiguous and aligned
across rows keep its frames per block low.

## Options

| Option | Moves when a row grows from 5 to 6 | Ranges |
| --- | --- | --- |
| Recompute equal contiguous ranges | about half of the shards (by arithmetic) | perfect |
| **Each node keeps its lowest shards; the surplus is dealt in runs** | one sixth, the minimum | the new node gets one run per donor |

The second was chosen. Doubling or halving a row keeps one aligned range per node, and rows that change
alike stay aligned. The plan is a function of the replicated state, and performing any of its moves leaves
the others unchanged, so a new leader resumes it without stored intent.

## Measurements

From 12 to 24 nodes with 120 shards, one `AddNode` every 100 ms, in the crate's simulation:

| Variant | Moves | Most siblings of a node |
| --- | --- | --- |
| Start moves at once | 180 | 6 |
| Start 2 s after the last addition or removal | 180 | 2 |

Moves that started under an intermediate plan fragmented the ranges. Going back to 12 nodes takes 180
moves and again leaves 2 siblings.

## Rules

- A node sends or receives at most 2 replicas at a time. A source that is down does not count, so all
  other nodes of its row rebuild in parallel.
- A joining replica is switched in when its durable block is within a quarter of the cut window, and at
  least 3 blocks, of the watermark. Without that floor, 4 of 150 seeds with tiny windows never finished a
  move: a replica that copies always reports a little behind.
- A move is cancelled when its destination has been down for 10 s.
- A node that is down for 5 minutes, or is declared lost, is left out of the plan until it returns.
  With one row it is not, because it has the only copy.

## A leaving replica still counts

One of 100,000 simulator seeds lost an entry. Two replicas had certified it, and one of their disks was rolled back. That replica's move
switched before it had caught up, so its node had no voting replica, and reported that it had recovered. The simulator then destroyed
the other copy. The cluster's `status` was right, because the successor did not serve. The node now also waits for the move's end.

## Spreading the siblings

With aligned ranges a node replicates over two links, and [one link carries a fraction of a machine's bandwidth](bulk-connections.md).
At first, `init` gave a node four siblings per row. Single runs of 7 s; cells are the p99 in ms, or in brackets what a saturated cluster committed.

| | 48 x 8 cores, 65M/s | 75M/s | 16 x 1 core, 120 shards, 5M/s | `contended`, 1.75M/s |
| --- | --- | --- | --- | --- |
| Aligned | 426 | (58.9M) | (3.12M) | (1.16M) |
| Spread | 438 | 477 | (3.55M) | (1.00M) |
| Aligned, one connection per peer | (47.0M) | (42.8M) | | |
| Spread, one connection per peer | 434 | 465 | | |

The cost is that two failures in different rows share a shard with a probability of 4/n instead of 1/n, in rows of n. Rows of fewer than 8 nodes
therefore stayed aligned. Existing ledgers stay aligned, and parallel connections stay for them. Moves still assign contiguous runs, so growth realigns most nodes.

## Two siblings

Twelve eight-core VMs with aligned ranges once committed only 10M/s. One node followed, and its two siblings certified each other's entries over one link in 155 ms,
while the other nine nodes were 70% idle. With 64 shards and 21M/s offered, in alternating runs of 20 s:

| Siblings per row | Pairs in different rows that share a shard | p99, ms |
| --- | --- | --- |
| 1 | 25% | (13.5M), 758 |
| **2** | 50% | 528, 502 |
| 4 | 100% | 557, 770 |

On one core, each sibling costs frames. At 8M/s, the median core of 48 x 1 was 54% busy with four siblings per row, and 47% with one. Of 11M/s, they
committed 9.3M/s and 10.7M/s. `init` cannot see the cores, so all rows now get two, which also halves the chance that two failures share a shard. Rows of 5 or 7 cannot form pairs, and up to 68% of their pairs would share a shard. On 16 x 1, four siblings gained nothing:
3.46 and 3.31M/s committed, against 2.84 and 3.41M/s.

On 48 x 8 with slow VMs, in single saturated runs, two siblings committed 43.8M/s of `peak` and 14.9M/s of `contended`. Four committed 36.4M/s and 16.1M/s.

## Voters

New voters are nodes without replicas if there are any, and otherwise share no shard with another voter where possible.

## What init chooses

`init` gives each node about two siblings in every other row, if rows have 4, 6, or at least 8 nodes. That is
[faster](replica-placement.md#two-siblings) than one on machines with several cores, but two failed nodes of different rows are twice as likely to share a shard, which halts the ledger.

With at least 48 nodes in every row, `init` makes the first nodes of each row `sequencer_only`: two per row, with three rows.
It does not if the topology sets `shard_count` or `sequencer_only`.

## What node wait counts

`node wait` and `status` get the remaining moves from the sequencer's leader, and treat a node that
is down alike:

| The node that is down | `status` | `node wait` |
| --- | --- | --- |
| Has its share of the replicas, as during a reboot | Counts no move for it. | Does not wait for it. |
| Lacks its share: it is new, or [re-replication](../docs/operations.md#re-replication) has begun | Counts the moves that happen if it stays down, and prints `Unbalanced until node 4 is started, has free disk space, or is removed`. | Names it on stderr, follows those moves, and then waits up to `--timeout` for it. Exits with 1 if it is still down. |

`node wait` also exits with 1 once the cluster has been `unavailable`, or its leader silent, for `--timeout`. `node remove`
prints the same reasons, but keeps waiting.
