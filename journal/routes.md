# Routes in the cut

## Problem

A block is a chain of up to nine rounds, and each round waits for the slowest node of the row. In a row of 64, the grid
cost every node 28 frames per round, or about 4 ms on the median VM and 18 ms on the slowest. A paused node was found
by every node of its row separately, by a timeout, and p99 stayed at 3.8 s until it resumed ([scaling](scaling.md)).

All figures below are from the load model unless stated: one seed, steps of 3 s, `--payment-scale 20`, 128 shards (120 on 16 nodes).
The model overstates the capacity of large clusters, so they compare designs only.

## Design

The routes travel in the leader's push, not in the Raft log, because they never change a result. A node applies them to the blocks
that arrive with or after them. So nodes agree on a block's layout while they work on different blocks, and routes need no expiry:
when cuts stop, only the local timeout remains.

- **Hubs** regroup messages, so a node gets one bundle per round. Forwarding bundles unchanged would be 4,096 bundles per round in a row of 64.
- **A substitute** takes the position of the substituted node: it sends to that node's hub or relays. A small round costs it one more frame.
- **The grid keeps its positions.** The next member of a group relays for a substituted one.

This replaced the bypass after a block's summed waits, relays among a sibling's subscribers, and the grid for small rounds.

## Each mechanism's gain

p99 in ms, and the median core's utilization, on nodes of unequal speed. Without hubs, a row of up to 32 exchanges directly.

| Nodes, workload, rate | Neither | Hubs | Hubs and substitution |
| --- | --- | --- | --- |
| 48, `peak`, 11M/s | 590, 57% | 591, 54% | 353, 54% |
| 48, `contended`, 3.5M/s | 816, 55% | 403, 48% | 329, 51% |
| 96, `peak`, 14M/s | 602, 44% | 477, 35% | 345, 38%; 22M/s has 365 |
| 96, `contended`, 4M/s | 2,403, 37% | 577, 32% | 340, 32% |
| 192, `peak`, 22M/s | 580, 33% | 446, 30% | 370, 31%; 28M/s has 430 |
| 192, `contended`, 8M/s | 1,242, 33% | 385, 28% | 376, 32% |

On 16 nodes neither matters. `peak` at 4.5M/s had 527 ms with neither, 457 with hubs alone and 435 with substitution alone;
`contended` at 1.4M/s had 357, 439 and 361. So hubs start above 8 nodes per row.

**One paused node per row of 96**, at about 70% of capacity. p99 of each second after the pause:

| Speeds, workload, rate | 1 | 2 | 3 | 4 | Later |
| --- | --- | --- | --- | --- | --- |
| Equal, `peak`, 30M/s | 945 | 895 | 385 | 333 | 368 |
| Equal, `contended`, 4.5M/s | 728 | 925 | 508 | 340 | 343 |
| Unequal, `peak`, 17M/s | 912 | 1,128 | 625 | 544 | 427 |
| Unequal, `contended`, 2.8M/s | 721 | 913 | 649 | 498 | 346 |

Before, `peak` at only 10M/s reached 3,858 ms after 10 s and was still rising. The leader needs 0.6 s to find a silent node, and the
rest is the backlog. A shorter limit was not tried: a paused relay of the sequencer also silences its group for up to two blocks.

On 27 local processes, with `contended` at 20,000/s, pausing a hub for about 5 s gave a p99 of 434 and 696 ms in two seconds, and 245 ms
in the next. The longest gap was 387 ms, and the run was verified.

**60% steal on one node in sixteen**, of 96 otherwise equal nodes that hold 44M/s of `peak`. Without substitution, 16M/s has 688 ms.
With it, 22M/s has 397 ms, 26M/s 505, 30M/s 519 and 34M/s 622, which is also the most that commits. That is 50 to 77% of the
capacity, not the 85% aimed for. A substituted node still logs and executes all its shards, and its core is saturated from 22M/s.
A run with 45 s at 20M/s first, to give placement by speed some time, ended no better (`--payment-scale 40`).

## The grant order

With hubs, a contended block on 96 equal nodes still took 170 ms at 3.5M/s, with the cores 35% busy. In the second pass one node sent
600 KB and the median one 30 KB. The shards that come last in the grant order redo nearly all the work, and they were neighbours, on one or two
nodes. Ordering the shards by the reversed bits of their index spreads them: 170 KB against 110 KB, and **107 ms** per block. Outcomes
are as fair as before. Account operations keep the old order, because a restore replays them without knowing the rules version.

## What failed

- **Comparing with the median alone.** Wall time grows far faster than load on a saturated core. A pair of equal siblings with slightly more
  work looked slow, and the substitution moved the problem. A node must now also be slower than its fastest sibling.
- **A ratio of 2.5 in all clusters, without delay.** On 16 real VMs at or over capacity, four nodes were substituted within a second, and their
  siblings became slow in turn: 2.6 to 2.9M/s committed, against 3.3 to 3.7M/s before. A fault must now last a second, and the ratio is
  4 in small rows and among busy nodes, and otherwise 2.
- **Counting missing samples as zero** substituted every node that reported first after a start.
- **Choosing hubs by the newest report** changed them in most blocks under contention. They now follow a smoothed time.
- **Judging slowness by that smoothed time too**, with the delay, took over 3 s to move a slow node's clients.

## Not built: excluding copied digests from the vote

Let replicas A and C disagree on a block that B copied from A. If B's digest does not count, nobody is outvoted, both A and C go on
serving, and the fork lasts. Counting it stops C, which ends the fork, but is the wrong node half of the time
([more](executing-replicas.md#digests)). Only halting the shard is safer, and that needs a tool that executes the disputed block again.
So copied digests counted, until [followers](followers.md) replaced this and the rules for slow nodes.

## The design in 0.5.0

- **Substitution.** The leader judges each node by one *delay*: its processing time, or its lag behind the watermark. It substitutes a node that is silent,
  cannot write, or stays much slower than its siblings and the median node. The node returns once it has kept up for a backoff, or at once if a majority needs it.
- **Intact rows** have no substituted node. Two of them supply the missing shards to the other rows, which then trail by a constant delay.
  With fewer, each round takes a hop between rows, so the leader keeps two unless a node costs more than those hops ([why](rounds-between-rows.md)).
- **Followers.** A substituted node neither executes nor receives rounds. A sibling pushes each block's effects, which the follower applies once the
  watermark has passed the block. If the watermark stalls, the follower executes on its own timeout.
  A replica that is behind does the same, and fetches the blocks that no push supplied ([why](followers.md)).
  A copy is never a second execution: a follower that a majority needs catches up and executes, and commits wait for it.
  A replica's *duty*, to execute, follow or catch up, is chosen in `node/src/replica/duty.rs`.
- **Round digests.** A shard's messages of a round leave their row, from a substitute or for a subscription, only once a sibling has the same digest of them.
  So a faulty node makes at most one row diverge. That also holds for a verified block, whose digest does not cover its messages.
- **Relays.** A round goes directly to each node of the row, unless the frames that relays save cost more than sending its bytes twice. The source then
  sends the bundles for each of sqrt(n) groups to one member, which forwards them with those of its other sources ([measurements](exchange-relay.md)).

A local timeout covers the faults that the routes do not show yet: a receiver subscribes to a late source's replica in another row, until the
source is on time again. The timeout grows with the row's size and the node's compute time, so a saturated cluster does not bypass everyone.

The sequencer's leader hands its role to another voter if its commits stay slow.

Nodes measure the round trip to each row. It moves their flush deadline, and extends the timeouts between rows ([why](regions.md#measured-round-trips)).
Elections and recoveries measure their own. A restarted cluster needs a round trip below 2 s between voters; simulation covers up to 1.1 s.
