# The sequencer's messages and timers

## Problem

A message costs about 300 us of CPU on the target machines, whose one core is up to 90% busy. The
sequencer must use few of them, replace a failed leader in well under a second, and not hold elections
merely because machines are busy. At 999 nodes, no node's messages per block may grow linearly.

All figures come from the crate's simulation (`cargo test -p mergeledger-sequencer -- --nocapture`), in
simulated time with 0.5 ms links, 200 ms blocks and one report per node and block.

## The feed is the Raft log

Every node applies the committed entries to the same state machine. So the configuration is never sent
except in a snapshot, and a restart that raises 24 epochs is one entry of about 12 bytes. The leader
applies its proposals to a private copy at once. A watermark computed from reports is then valid at its
position in the log, also when a registration just before it is uncommitted.

The watermark has no entry of its own: any advance opens the cut window, so a cut can always carry it.
Cuts fall on multiples of the interval in Unix time, so their phase survives a leader change.

## Messages at 16 nodes

Sent plus received, per block. A node that is not a voter handles 2.

| Variant | Leader | Voter |
| --- | --- | --- |
| Chosen | 45 | 5 |
| Every heartbeat is answered | 49 | 6 |
| raft-rs broadcasts each commit, besides the feed | 53 | 7 |

Inside the sequencer's calls, a block costs 150 to 220 us of CPU on the leader, 43 to 57 us on a voter
and 19 to 27 us elsewhere (three runs on a loaded machine, `opt-level = 2`). Messages dominate by far.

## Timers

raft-rs is never ticked. Ticks fine enough for a 350 ms timeout would wake every voter dozens of times a
second. The wrapper has deadlines instead, and calls `ping` and `campaign` itself, which also removes the
library's only random draw. Voters campaign in a fixed order, 44 ms apart.

A follower ignores candidates for 262 ms after a leader's message. With a message every 110 ms, an
election needs the leader to be silent for 240 ms longer than planned. Heartbeats are answered without
waiting for the disk, and the leader applies an entry once a quorum has it, even before its own fsync.

| Fault, over 20 phases of the block | Longest gap between cuts |
| --- | --- |
| The leader is killed, paused or isolated | 481 ms |
| The leader can send but not receive | 552 ms |
| Any other node fails, or returns | under 205 ms |
| A voter's disk is full, also the leader's | under 260 ms |

The one-way partition first took 954 ms: one timeout for the leader to step down, and another for its
followers to notice. The leader now tells a follower to campaign as it steps down. That alone changed
nothing. The request was dropped while the follower had an unsynced entry, and then it overtook the
leader's last append, so the candidate lost. It now waits for the fsync, and the step-down has its own deadline.

## Relays

Direct reports lowered the p99 at 33M/s on 48 eight-core machines from 459 to 332 ms. On 192 one-core machines they gained nothing, and cuts
came up to 60 ms late. So a leader serves 24 nodes per core directly, which is 5% of its CPU, and at most 192. A measured CPU share was not used:
the cost is in the kernel and the I/O threads, and the path would change exactly at peak load.

In larger clusters, groups of `sqrt(2 * nodes)` have two relays each, and both forward every push. The
alternative, one relay and a timeout, saves each node one message, but delays a whole group whenever its
relay stalls. Each report takes both relays. A relay forwards as soon as every member that is not overdue has reported. Otherwise it
waits for two thirds of the time to the cut, so a late member makes no other report miss it. The second relay waits for 95%: with two thirds
for both, the leader of 999 nodes had 179 messages per block. Without a lower bound of 5 ms on that time, a pause of the leader for 200 ms
gave a gap of 474 ms instead of 416.

Before, a report took one relay, which forwarded at four fixed times. Messages per block, with the earlier counts in parentheses:

| Nodes | Leader | Busiest relay | Median node |
| --- | --- | --- | --- |
| 48 | 35 (37) | 30 (24) | 4 (3) |
| 192 | 67 (60) | 54 (47) | 4 (3) |
| 192, without relays | 439 | | 2 |
| 999 | 153 (124) | 107 (104) | 4 (3) |

One failed relay delays no cut and no report. If both fail, their nodes use [a proxy](partial-partitions.md#a-node-that-cannot-send-to-its-relay).

What failed:

- Groups of consecutive IDs held several replicas of one shard. Groups now follow the rows.
- Two relays with the same gap in the feed asked only each other to repair it (2 of 40,000 seeds). A
  repeated request now goes to the leader.

## What still grows with the cluster

Every node gets the whole cut, 15 kB at 999 nodes with every stream active, twice, and applies one map
update per stream. The leader sends 46 copies and four appends, 730 kB per block, and a relay 630 kB.
At the target machines' 275 us per frame and 9 ns per byte, split between the two ends, the leader spends
about 21 ms per block on its 153 messages and 3 ms on their bytes.

Sending a node only its own shards' ranges was not built. It would save those 3 ms, but a relay could no
longer repair a gap or supply a snapshot, because it would lack the other shards' state.

## When every node addresses one

The counts above are for the steady state, and messages were free. With a CPU cost per message
(`tests/simulation/saturation.rs`), 999 nodes did not even start: after 22 s at 150 us per message and
end, no leader existed. Each node probed each voter four times a second, which alone takes 120% of a core.
Answers expired in the queue, and two nodes that lacked each other's status provoked each other's probes
without end. A pause of the leader for 150 ms cost 800 ms, because every node then reported directly, and
was served directly.

Such requests are now spread over 2 ms per node less 250 ms, so nothing is delayed up to 125 nodes.

| Traffic | Bound |
| --- | --- |
| Probes from and to nodes that are not voters | The first at the node's offset in the spread, then one per three spreads. Only the coordinator probes back, once per round. |
| Requests for a proxy | The first at twice the node's offset, then one per two spreads. |
| A repeated request for the feed | Goes to the leader only after the node's offset. |
| Repeated registrations and current-block requests | One per spread. |
| Pushes through proxies | 64 per push. |
| Current-block answers | 64 per barrier and 1,000 per second, oldest first. |

| 999 nodes, 300 us per message and end, simulated time | Result |
| --- | --- |
| All nodes start at once, until the watermark advances everywhere | 2.1 s |
| All voters restart after 3 s, until the same | 0.4 s |
| Every node asks for the current block every 100 ms | 20 of 20 cuts in 4 s |

At 600 us, the start took under 7 s, and a pause of 150 ms gave a gap of 397 ms. The model has no TLS
handshakes, and charges a backlog on one connection per message, although it would share system calls.

What failed: pacing barriers by the number of requesters, while answering all at once, kept the nodes in
step. The leader's bursts then cost 7 of 20 cuts.

The price at 999 nodes: default reads through all nodes at once wait about a second, and a group that
loses both relays is found by the leader's report timeout of 750 ms instead of after 300 ms.

## A paused leader's backlog

A leader of 999 nodes that pauses for 200 ms while it commits a cut left a gap of 466 ms, of which about 50 were the relays' queued reports. Relays now hold reports once a push is half an interval overdue:
the first until just before the following cut, and the second for one more keepalive. The gap is then 444 ms. Holding only the second gave 455 ms. Holding both until the next push was rejected, because the first cut after the pause would be empty.

## Block time

Every Raft message carries its sender's wall clock. The leader dates a cut by its own clock if that is within 1 s of the
voters' median, and otherwise by the median. A silent voter counts as the last block's time plus the time since. Block time never decreases.
