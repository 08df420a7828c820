# Changing the rows

Withdrawn before any release. It is a feature, it changed quorums without a seed sweep, and it had two open bugs
([rows-1](bug-rows-1-return-of-demoted-rows.md), [rows-2](bug-rows-2-node-does-not-recover.md)). Commit `50732311` has the code that this page describes.

## Problem

`row_count` was at once the number of copies, the quorum and the index into a shard's replicas. So no ledger could go from three rows to five.
And five rows as 2, 2 and 1 survived a region, but then halted on any further failure, also hours later.

## Observation

The sequencer's log fixes every block's input by hash. A shard's quorums therefore need no intersection for agreement, only for durability:
each cut entry, and each block below the watermark, must be on a majority of whichever rows the promise counts.

## Options

They were compared by reasoning. Only the last of each pair was built.

| Question | Option | Result |
| --- | --- | --- |
| Where are learners listed? | In `replicas`, indexed by row | About 40 readers take that list for the voters. One that is overlooked counts a learner's vote. |
| | **In a list of their own** | About 12 readers index by row. One that is overlooked misroutes or panics. A learner is then a follower that does not vote. |
| How does the quorum change? | One shard at a time, by moves | A shard has one move at a time, four replicas are no quorum size, and `status` would have a promise per shard. |
| | **One joint configuration for all shards** | Three log entries, and one rule for the writer and the watermark. |
| What starts a change? | A stored intent per command and per demotion | Each needs its own resumption and cancellation. |
| | **One pure policy** | Five rows vote if all can, and otherwise the best three. Commands only add a learner, or mark rows as leaving. |
| What becomes of row numbers? | Renumber after a removal | `row remove 1`, and then `row remove 3`, would remove the wrong row. Node files name their row, too. |
| | **Keep gaps** | Loops use the set of rows. |

The policy also covers two cases that demotion alone leaves open. If a region's two rows are demoted and only one returns, the other region
has a majority while three are up, so the returned row replaces one of its rows. And a fourth row is a spare for a silent one.

A row is silent only if all its nodes are. Demoting two rows for two failed nodes would take copies from every other shard, and re-replication repairs those nodes.

## The steps

| Step | Condition |
| --- | --- |
| Start | Every replica of the target rows reports from near the watermark, and a digest is committed. |
| Finish | In the new epoch, every replica of the target rows has fsynced the blocks that were cut before the start, and the watermark has passed them. Five rows also need a voter each. |
| Cancel | A node of the target rows is down for 750 ms, or 10 s and a cut window have passed. A joint configuration is less available than either side, and going back is always safe. |
| Drop | A leaving learner has verified the archive's objects of its blocks, like the source of a move, or is down. |

Voters are chosen among the rows of both sets. So they spread before five rows vote, and contract after three do.

At first, only the leader timed a row's silence. With two of five voters down, each commit waits for the slowest other one, so on a busy machine the leaders
kept handing over, and a real-process test saw no demotion in 120 s. The start of a silence is now an entry of the log.

## The model check

`crates/sequencer/src/placement/row_model.rs` explores all 3,336,287 states, up to the rows' symmetry, of one entry on five rows, with the real policy and quorum functions.
It has empty and old disks, stale votes of a process whose disk is gone, restarts, arbitrary delays, an arbitrary failure detector, and voters that follow late.
No state loses the payment.

| Safeguard removed | Shortest trace that loses it |
| --- | --- |
| The wait for the target rows: the quorum shrinks at once | 12 actions |
| The new epochs | 10 |
| The target's majority in the joint configuration | 12 |
| The wait for five voters | 15 |

The sequencer's recovery is not explored message by message. The model takes its guarantee, which this change does not touch, and the simulator runs the real one.

## What the simulator found

`--rows` adds, removes and silences rows among all other faults. When the voting rows change, it reads their disks. Seed 6 catches the planted bug `quorum_changes_at_once`.
Of the first 2,500 seeds, 16 failed, and none lost a payment.

| Seeds | Cause | Change |
| --- | --- | --- |
| 1 | A delayed copy of `RemoveRows` removed a later row of the same number. The command line's version check prevents that, but the command itself did not. | It also names the rows' nodes, whose IDs are never reused. |
| 1 | A miscomputing node reported the last block before the change, and then exited. Its report let three rows vote, of which one was already lost. | Only blocks below the replica's own watermark count, and only while its node reports. |
| 14 | The checks: a move that ended during a joint configuration was held to the target's majority, and a copied cluster did not know when its change had started. | The checks. |

With those changes, seeds 2,500 to 2,999 passed.

## Latency

`benchmark_faults.py` ran `contended` at a fixed 60,000/s on 500,000 accounts, with the development profile, five one-core nodes and round trips of 10, 30 and 35 ms.
These are single runs on a busy machine at `6e4564a6`, which had the earlier flow control.

| Scenario | Committed, % | Gap, ms | p99, ms | Maximum, ms | Late windows |
| --- | --- | --- | --- | --- | --- |
| No fault | 96.0 | 230 | 295 | 541 | 0 |
| Five rows, three, five and three | 95.9 | 442 | 330 | 700 | 0 |
| The leader's region, a crash 90 s later, and the return of all | 95.8 | 599 | 524 | 1,004 | 3 |

Two of the late windows follow the return. The load model shows the same, with ten nodes at 330,000/s. The demotion and the promotion are invisible in it.
But four learners copy 75 s of blocks in 5 s, which takes the CPU of the two remaining executors.

| A learner's blocks | Highest p99 after the return, ms | Promotion after, s |
| --- | --- | --- |
| Have no limit | 591 in one second | 11 |
| Wait while the current block is slow, like a snapshot | 611 in one second. The limit is open for the first 150 ms of every block. | 11 |
| **Get only the guaranteed share for 1 s after a slow block** | 462 in a window of 5 s, or 448 with early cuts | 15 to 20 |

With the last one and the new flow control, at `fb3bea5f`, the real run had a p99 of 434 ms and a maximum of 942 ms. The window after the return was still late, with about 4% of its outcomes above 500 ms.
