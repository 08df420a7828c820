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

Above 24 nodes, groups of `sqrt(2 * nodes)` have two relays each, and both forward every push. The
alternative, one relay and a timeout, saves each node one message, but delays a whole group whenever its
relay stalls. Reports go through the relay that delivered the newest push, and are flushed 100, 25, 10
and 4 ms before the cut.

| Nodes | Leader | Busiest relay | Median node |
| --- | --- | --- | --- |
| 48 | 37 | 24 | 3 |
| 192 | 60 | 47 | 3 |
| 192, without relays | 437 | | 2 |
| 999 | 124 | 104 | 3 |

One failed relay delays no cut; reports already sent to it miss one block. If both fail, their nodes ask
the leader after 300 ms, for a gap of 302 ms. The leader complies only if the node really missed a push.
Otherwise a stall of the leader would switch every node to direct messages just when it is slowest.

What failed:

- Groups of consecutive IDs held several replicas of one shard. Groups now follow the rows.
- Two relays with the same gap in the feed asked only each other to repair it (2 of 40,000 seeds). A
  repeated request now goes to the leader.

Bytes still grow with the cluster, because every node gets the whole cut: at 999 nodes the leader sends
730 kB per block. Current-block requests are not relayed.
