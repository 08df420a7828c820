# Placement by speed

Removed in favour of [followers](followers.md); commit `e72dacc` has the code. On real machines it moved nothing in five minutes beside a VM that was 1.5 times slower.

## Problem

Every round waits for the slowest node of its row. The slowest VMs of a pool take three times as long as the median, and
[stay the same VMs](scaling.md#what-limits-it-now) for many minutes. Substitution takes a node off the critical path, but
moves its work to two siblings, and does nothing for a node that is only 1.5 times slower.

## Design

A node reports the total wall time of its compute jobs and the number of blocks that its replicas executed. Every 5 s, the leader
divides the increases, and compares the result with the row's median. A lasting difference becomes the node's *slowdown* in the
replicated state. The planner gives each shard in turn to the node that would finish first with it. With equal slowdowns, that is
the [earlier plan](replica-placement.md).

| Rule | Reason |
| --- | --- |
| Every window of 30 s must exceed the slowdown by 1.4, or stay below it by 1.25 | One normal window ends the evidence, so pauses and bursts of steal move nothing. |
| At least as long as a copy at 32 MiB/s would take | The harm so far is then as large as the cost of the move, whatever the future brings. |
| Stalls, backlogs and light loads are no evidence | They measure other things than the machine. |
| Only slow nodes have a slowdown | A full table would move shards for differences of a few percent. The other measurements only break ties. |
| Every node keeps a shard, and gets at most 1.5 equal shares | Its speed stays measurable; its disk is bounded. |

## What failed

- **Moving as soon as the evidence is complete.** In the load model, 16 nodes held 4M/s at 345 ms, and then had a p99 of 2 to 8 s for
  the 45 s after the moves began. The model overstates this, because it does not scale the snapshot rate, but
  [real transfers](scaling.md#growing-from-12-to-24-nodes) also cost latency. A change now waits for a window whose blocks end
  within half an interval. A cluster that never has one is left to substitution.
- **Trusting the ratio on a saturated core.** The event loop preempts execution there, and nodes measured 9 to 20 times slower than the
  median. A slowdown now at most doubles per step.
- **A job's wall time per shard.** With more workers than shards, a job takes as long for one shard as for four. A node that had given
  shards away then looked slow for ever; a scenario found this. A node now leaves out the share of its idle workers.

## In random runs

A fifth of the runs have windows of under 1 s and almost no hysteresis, so noise moves shards constantly, and siblings of those moves crash.
One such run never recycled a log: each new replica copied from block 1, and so renewed the lease that kept block 1 available. That is bounded
by the 4 GiB of leased log, and needs moves of one shard less than 30 s apart. A nearly full disk ignores leases.
These runs therefore check last that disks are freed. If they are not, and replicas still move, the nodes restart without speed limits and must then free them.

## Gain alone

Load model, `peak`, seed 0, steps of 4 or 5 s, with hubs and substitution. Cells are the committed rate and p99. The moves followed 35 s at
60% of the second rate, and finished under a light load.

| Nodes | Offered | Equal shares | By speed |
| --- | --- | --- | --- |
| 16 | 4M/s | 3.96M/s, 394 ms | 3.96M/s, 424 ms |
| 16 | 4.5M/s | 4.40M/s, 601 ms | 4.46M/s, 443 ms |
| 16 | 5M/s | 4.37M/s, 1,672 ms | 4.96M/s, 516 ms |
| 16 | 5.5M/s | 4.55M/s, 3,846 ms | 5.28M/s, 592 ms |
| 48 | 8M/s | 7.86M/s, 381 ms | 7.44M/s, 375 ms |
| 48 | 10M/s | 9.84M/s, 534 ms | 9.86M/s, 405 ms |
| 48 | 11.2M/s | 11.08M/s, 537 ms | 11.15M/s, 455 ms |
| 48 | 12.5M/s | 10.98M/s, 1,041 ms | 12.37M/s, 503 ms |
| 48 | 13.7M/s | 12.23M/s, 2,442 ms | 13.68M/s, 589 ms |

A rate below the offered one at a low p99 is the ramp from the previous step. The model's speeds are constant, which favours this design.

With nine real processes at 0.7M/s, one was stopped for 8 ms in every 10. On that busy machine it measured 1.6 to 2.4 times its row. After 30 s
it gave 3 of its 8 shards away, and the run had no violation. At 0.3M/s it measured 1.3 to 2.5, mostly under too light a load, and nothing moved.

## The shard count

A row of 64 has two shards per node, so a move raises its destination's load by half. Four per node would be finer.

| Test | 2 per node | 4 per node |
| --- | --- | --- |
| The executor alone, 1.24M payments per block, `peak`, one run on a busy machine | 271 ns per payment | 255 ns |
| Load model, 192 nodes after their moves, 24M/s offered | 23.7M/s, 573 ms | 22.5M/s, 1,113 ms |

The model counts headers 50 times in that run, so it is biased against more shards. But replication, the log and
the clients' batches also have a cost per shard, and the count is permanent, so the default stays.

## Voters

The first five nodes were the voters, and three of them were siblings. New voters now share no shard where the size allows. Existing
voters stay, because replacing them after every move would cost elections.

In the model of 192 equal nodes at 0.5M/s, the leader's core is 13% busy, a relay's 9% and the median 6%. With two shards per node, the only
smaller share is none. So `init` reserves two nodes per row from 48 nodes per row on, at 4% of the capacity or less; its gain alone was not
measured. A rule that followed the current voters would move shards after each voter failure. In smaller clusters, voters and hubs
get fewer shards only if their extra work makes them measure slow. The feed's relays avoid slow nodes and voters.
