# Scaling on real machines

## First curve

Commit `705ecd3` plus the three-pass executor, `peak`, 40M accounts, one-core VMs. Steps of 12 or 15 s,
one run each, all verified. That is too short for the capacity method, so these are estimates.

All clusters shared one pool of 242 VMs, and that cost them CPU: the tunnel's kernel code searches a
list of all peers per packet, which took 9% of a busy core against under 1% in a pool of 19.

| Nodes | Highest step with p99 <= 500 ms | Per node | The next step |
| --- | --- | --- | --- |
| 3 | 0.9M/s (453 ms; 0.75M/s had 557 ms) | 300k | 1.05M/s: backlog |
| 6 | 1.0M/s (481 ms) | 167k | 1.25M/s: 549 ms; 1.5M/s: backlog |
| 12 | 3.0M/s (473 ms) | 250k | 3.5M/s: backlog |
| 24 | 4.25M/s (446 ms) | 177k | 5.1M/s: 1,073 ms |
| 48 | 6M/s (469 ms; 5M/s had 510 ms) | 125k | 7M/s: 512 ms; 8M/s: 606 ms |
| 96 | 10M/s (444 and 487 ms) | 104k | 12M/s: 737 ms |
| 192 | none of those tried | | 10M/s: 569 ms; 13M/s: backlog at 9.8M/s |

The first steps after a start were worse (48 nodes: 1,696 ms at 6M/s; 96 nodes: 602 ms at 10M/s), while
the nodes touched their memory for the first time. `single-hot` on 48 nodes matched `peak`: 434 ms at
6M/s, and 512 ms at 7M/s. On 96 nodes at 7M/s, pausing one node of each row for 12 s gave a longest gap
of 349 ms.

## What limits it

Not CPU: at 5 to 6M/s on 48 nodes, and 8 to 10M/s on 96, the cores were about 70% idle. Blocks execute one after
another, and each has four barriers, so a block takes the sum of four maxima over the row.

| Nodes | Mean wait for demand, grant, release and residual | Subscriptions per node and block |
| --- | --- | --- |
| 16, at 2M/s with faults | 20, 6, 3, 2 ms | under 0.5 |
| 48 | 27, 15, 9, 8 ms | about 0.3 |
| 96 | 51, 26, 14, 11 ms | about 1.2 |
| 192 | 53, 30, 16, 15 ms | about 3 |

The rows for 48 nodes and more average over steps that include overload. On these VMs the same job
varies fivefold from block to block, so the maximum over 32 or 64 nodes is far above the mean. At 192
nodes the bypass then fires in every block, and its extra frames add to the delay.

## Tried

- **CUBIC instead of the VMs' default BBR**, on the guess that pacing delays the bursts: no gain.
  48 nodes at 6M/s had 469 ms with both, and 96 nodes at 10M/s had 487 against 444 ms.

## Second round: traces of every node

Each node logged when it sent each round, and each job's CPU and wall time. Aligned by the arrival of the
cut, these logs show which node every round waited for. Steps of 12 to 25 s, one run each, all verified.

| Finding | Change | Its own gain |
| --- | --- | --- |
| 48 nodes, two evenly spaced client flushes. The first arrived during the grant round. The second carried half a block, and often missed the cut: an empty block, then a double one and a backlog. | The first flush is 50 ms before the second, and sequencer relays forward 50 ms before the cut instead of 100 ms. | 48 nodes: from 7M/s (8M/s had 1,188 ms) to 9M/s (446 ms). |
| 192 nodes. One slow block made every node subscribe to other rows, 5 times per block, and those frames kept the blocks slow. The demand round cost each node 126 frames. | The bypass timeout grows with the row, to 270 ms. Demands are relayed above 32 nodes per row, not 64. | Together, at 10M/s offered: from 5.7M/s committed to 9.9M/s at 463 ms. The timeout took subscriptions from 2,073 to 4 on the node sampled. On 48 overloaded nodes neither helped. On 96, relayed demands were better in one of two pairs. |
| A job of 0.6 ms sometimes took 8 to 11 ms. While the cache of recent files filled, it took the buffers that execution had freed, and some node of the row faulted in a huge page in most rounds. | The cache is mapped outside the heap. | Not measured alone. Its upper bound is the difference between a filling and a full cache: 9.0M/s against 12.1M/s committed at 14M/s offered. |
| In a backlog, the next block's first job was most of the chain. | [Preparation](pipelining.md) | 192 nodes at 13M/s: from 1,253-1,974 ms to 537-721 ms. |
| In a backlog, each client probed every node every 150 ms. | With more than 8 late nodes, it probes only silent ones. | Not measured alone. 13M/s had 561 ms before and 498 ms after, with other commits between. |

Relaying the small rounds in a row of 16 changed nothing.

A wasted experiment: three clusters of 16, 48 and 96 nodes ran their comparisons side by side in a pool of
202 VMs. All three were overloaded at rates that such clusters hold alone, so the results showed nothing. The
VMs share hosts, and all clusters cut at the same instant.

The build from before these changes had the same capacity as the new one on the same 16 VMs: 3.5M/s at 449
against 463 ms, and neither held 4M/s there. Rows of up to 8 nodes already used four flushes and no relay.

## What limits it now

1. **The slowest VMs.** On 192 nodes the median core is 70% idle. The same jobs take the slowest five VMs
   three times as long as the median one, and they stay the same VMs for many minutes. Every row has some.
   As a test, the 168 fastest of those 192 VMs formed a cluster: it held 15M/s (444 and 459 ms), and
   committed 17.8M/s at 721 ms. All 192 had 561 ms at 13M/s with the same build.
2. **Frames.** On a node of 192, the tunnel and the event loop take 18% of the core, and execution 6%.
3. **A stall every 2 s**, of 100 to 150 ms on all rows at once. It also shows in an idle cluster, and no timer
   of the ledger has that period, so it is probably the tunnel's heartbeat to all its peers.
4. **Overload costs more per payment.** IDs that waited for seconds overlap many blocks of history, which
   adds about a third to execution, and rejected batches are sent again. So a backlog near capacity can last.

On 930 nodes (commit `bbc4db1`) a block waited 147 ms for its rounds, averaged over mostly empty blocks, and
a node subscribed 4 times per block. One VM was lost before the run, and stayed in its row's grid. `status`
reported 389 nodes as unreachable while blocks were being committed: the tunnels of a large pool open on demand, which can take
longer than its 2 s.

## Third round: hubs and substitution on 192 VMs

With [routes](routes.md), 192 VMs committed 19.4M/s for 10 s, but p99 was 528 ms even at 8M/s. `mergeledger trace` showed two causes.

- **One delayed frame stalls a row for the bypass timeout.** In slow blocks every source had sent within 41 ms, and one node or one relay's
  group still started the next round after 275 to 360 ms. On the node that I inspected, each of 63 loss probes was followed by a
  duplicate report, so the frames were late and not lost. The timeout was 270 ms in such a row.
- **Every tenth block, about 40% of the payments missed their cut.** The period is 2 s on all nodes at once, and the tunnel's process has
  CPU spikes at that period on an idle node too. I found no timer of the ledger that fits.

| At 14M/s, steps of 14 to 25 s | p99, ms |
| --- | --- |
| A timeout of 270 ms | 639; 5,014 just after two nodes were emptied |
| Flushing 30 ms earlier | 700 |
| A timeout of 110 ms | 446 |
| Both; both without substitution | 537; 455 |
| A timeout of 90 ms | 3,408, and 12M/s committed at any higher rate |

At 90 ms I suspect the storm of subscriptions that the longer timeout was introduced against; I did not trace it. I chose a limit of 135 ms, to keep a
distance from that failure. It held 12M/s at 473 and 500 ms, where the first release had 831 ms. Flushing earlier only added latency.

## Next

1. Bound the subscriptions of a row, so that the timeout can be short without a storm. `contended` at 3M/s on 192 VMs collapses to 1.7M/s,
   while 96 VMs hold it.
2. Let a cut wait a few milliseconds when many nodes' reports are missing at once.
3. On 16 and 48 VMs, `peak` saturates earlier than in the first release, with cores 25 to 50% idle. See [flow control](flow-control.md).

## Growing from 12 to 24 nodes

At 1.5M/s, half of capacity, the 180 moves took about 50 s. Nothing was lost, and the longest gap was
399 ms. But each source served about 45 MB/s of history, a backlog built up, and p99 reached 10.5 s.
Snapshot transfers had no rate limit, only a limit on their number.

A fixed rate would be too slow for an idle cluster or too fast for a busy one. So each node now halves
its snapshot rate after an interval in which a block took over 150 ms, and otherwise raises it by 4 MiB/s
each second. With it, the same move at 1.25M/s and with 11 GiB of history per node took 289 s, and the highest
per-second p99 was 594 ms. An emptied node of 16, at 2M/s, copied
about 5 GiB with it in 145 s, and the highest per-second p99 meanwhile was 455 ms.

## Eight-core machines

A machine sends 230 to 450 MB/s through the tunnel, but one connection only 30 to 60 MB/s. So bytes limit these clusters before CPU does.
Hubs concentrated a round's bytes on a few nodes: in a row of 64, the busiest exchanged 4.8 times the median's. I deleted them. A round now goes directly
or through relays according to its bytes, and that ratio is 1.03.

Each mechanism was switched off alone on 48 eight-core VMs, with 240 shards and `peak`, in single steps of 7 s. A value is a p99 in ms, and a rate in brackets is what a saturated cluster committed.

| Variant | 55M/s | 65M/s | 75M/s |
| --- | --- | --- | --- |
| Spread siblings | 1,589 | 438 | 477 |
| Spread, without bulk connections | 2,343 | 434 | 465 |
| Aligned siblings | 395 | 426 | (58.9M) |
| Aligned, without partial rounds | 836 | (54.4M) | (49.9M) |
| Aligned, without bulk connections | (47.3M) | (47.0M) | (42.8M) |
| Aligned, without sibling decisions | 475 | 774 | (58.0M) |
| Aligned, without flushing by bytes | 2,130 | 610 | (53.0M) |

The first step followed the start of the nodes, and includes the population of their heaps and the ramp of the [admission window](admission-window.md).
Bulk connections and spread siblings remove the same limit, so the former gain nothing in a spread row. Rows under eight nodes are aligned.

On 96 machines, the slowest node of a block takes twice the median's time for round 0, and the median core is 48% busy. The hosts took up to 38%
of single VMs' CPU time. On 48 machines, three such VMs were siblings, and took turns as the follower. Next:

1. Decide per shard who follows, so that slow siblings each shed part of their load and stop swapping the role.
2. Cut fewer, larger blocks when a block's rounds outlast the interval. That limits `contended` on 96 machines.
3. Let a lagging row replay the rounds that the fastest row has retained.
4. Open the admission window faster. Its ramp raised the p99 at 100M/s from about 650 ms to 1,180 ms.
