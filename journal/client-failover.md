# Client failover and overload

## Problem

A paused, killed, isolated or slow node must not make a payment wait more than 2 s, and p99 must return
below 500 ms within 3 s. Normal latency is 30 to 450 ms, a sequencer election stalls everything for
about 600 ms, and saturation delays everything too. A timeout short enough for the first goal would
fire in both cases, and resent batches double the load just when the cluster is weakest.

## Design

Lateness only triggers probes. When a request is older than 1.5 block intervals plus 100 ms, the
client sends `GetStatus` to that node and to one node of each other row. The node is suspected only if
it does worse than the others:

| Evidence | Condition | Batches in flight |
| --- | --- | --- |
| The connection fails | unreachable | resent at once |
| No frame for 250 ms after a probe, while another node answers | unreachable | resent |
| `Unavailable`, not serving, or two blocks behind what the client knew when it probed | failing | resent |
| Frames arrive, but the probe takes over 250 ms | slow | left alone |
| Its status says that it lagged in the last 3 s | recovering | left alone |
| Other nodes finished the blocks that should have held a batch | slow | those batches are resent |
| It rejects every batch while other nodes finish blocks (a full disk) | slow | none |

New work goes to the replica in the best condition. A suspected node's shards are spread over the other
rows. It gets traffic again after 2 s of good probes, and a relapse doubles that, up to 16 s. With no
evidence at all, an attempt times out after 3 s. Each shard has a budget for resending unanswered
batches: two rounds, then one per 3 s. A resend from a failed node to a healthy one needs no budget.

`Overloaded` does not fail over, because every row executes every batch. Each node has a congestion
window for operations and another for read keys, and the rest waits in the client, oldest first.

## Results on the fake cluster

`cargo test -p mergeledger-client failover`: simulated time, 3 and 6 nodes, four phases of the block
interval. The highest latency without a fault is 278 ms. In the first five rows, every call made 1.5 s
or more after the fault takes under 300 ms.

| Fault | Highest latency |
| --- | --- |
| Answers `Unavailable` | 308 ms |
| Killed | 478 ms |
| Responses delayed by 400 ms | 678 ms |
| Paused | 878 ms |
| Cut off from its peers, but claims to serve | 878 ms |
| Looks healthy, but its batches are never cut (3 nodes, one phase) | 1,078 ms |

A stall of 600 ms or 2 s causes no resend and no change of route.

At twice the capacity, over 10 s of steady state with a 10 s timeout (capacity: about 204,000):

| Variant | Outcomes reported | Operations sent |
| --- | --- | --- |
| Jittered backoff only, no window | 203,995 | 26,562,815 |
| Window set to what the node accepted | 204,011 | 229,033 |
| Window set to 7/8 of that | 204,235 | 208,675 |
| The same, but sending batches up to their deadline | 160,146 | 217,967 |
| 7/8, and growth of 1/8 per round trip instead of 1/16 (chosen) | 204,387 | 216,671 |
| 7/8, and growth of 1/4 | 204,356 | 233,925 |

The fake charges nothing for a rejection; a real node would collapse under the first row, where each
backoff ends by sending the whole backlog. The fourth row shows why a queued batch is dropped 2 s before
its deadline: a standing FIFO backlog sends every batch at the last moment, and commits are then
reported as unknown.

## Results on real nodes

`bench --workload peak --accounts 200000 --rate 100000 --duration 14s` against `local start`, one run
each, with growth of 1/16. The 32-core machine was shared, at a load of about 75, so per-second p99 was
260 to 550 ms without any fault. A node was stopped for 5 s, or killed and restarted after 4 s. No run
had a violation, an unknown outcome or a failed read.

| Fault | Highest latency, 3 nodes | Highest latency, 6 nodes |
| --- | --- | --- |
| SIGSTOP of a follower | 889 ms | 1,020 ms |
| SIGSTOP of the sequencer's leader | 979 ms | 897 ms |
| SIGKILL of a follower | 573 ms | 549 ms |
| SIGKILL of the sequencer's leader | 504 ms | 651 ms |

In each run, p99 was back in its usual range in the second after the fault.

For overload, three nodes shared one core, and 1.2M payments/s were offered for 9 s. With growth of
1/16 they committed 486k and 499k per second, and with 1/4, 721k and 520k; the core was 1% to 12% idle.
The noise is as large as the difference, so 1/8 is a compromise between that and the fake's rejections.

## What failed

- **A budget that charged per timer tick.** Batches to an isolated node become late one flush after
  another, so one failure used the budget up, and the rest waited 3,627 ms. A round now covers every
  attempt that was in flight when it began: 878 ms.
- **A budget for every resend.** With five rows and two failed nodes, a shard that had just used one round moved from the
  first failed node to the second, and waited there for 2.3 s (1 of 100,000 simulator seeds).
  Exempting only nodes that are silent or not behind left the same wait at a node that was behind (1 of 100,000 again).
- **Routine probes only beside batches.** A new client that began with a read needed 680 ms to leave a paused node, instead of 300 ms.
- **Two slow rows as evidence of congestion.** Two of five rows may fail, and then delayed their own detection. It takes a majority.
- **Resending only late batches of a failing node.** A node that cannot reach a majority looks healthy until its
  first entry stalls. Each of a new client's batches then waited there for 400 ms, also after the failure was known.
  They are now resent at once, unless the node is behind: it may still answer them, and resends add to its load.
- **A probe timeout relative to the node's own round trip.** A node that was already slow at its first
  probe set its own standard, and got its traffic back. The reference is now the fastest node.
- **Never failing over on `Overloaded`.** A node with a full disk would have kept its clients until
  their deadlines. Hence the last row of the evidence table.
- **Reads with a per-request backoff only.** In an outage every waiting lookup would be retried 2.5 times
  a second, so the load grows with the backlog. With a window, but the operations' initial limit of 2^19,
  each change of route still sent the whole backlog (92,000 keys sent for 200,000 requested). The read
  window now starts at 8,192 keys, and the same test sends under 50,000.
- **Treating an outage as congestion.** A window that shrank during 4 s of rejections grew by only 1/16
  per round trip afterwards. Rejections with no answer in between now throttle the node to small frames
  without shrinking the window, and after 500 ms of that the window returns to twice the most that the
  node has accepted. Returning to the initial 2^19 instead was wrong: heavy overload can look like an
  outage, and with growth of 1/4 the client then sent 643,717 operations instead of 233,925.

## Latency after a fault

At `b4c8f74`, on 16 VMs at 2M/s, 2 of 21 faults kept payments waiting for more than 2 s. A run with each
node's budget and each window's limit in the log showed both kinds of case again, and three causes.

1. **One rejection emptied a window.** A block's answers arrive together. A rejection just after them found
   almost nothing in flight, and the limit fell to 3/4 of that. One node's admissions went from 26,000 per
   interval to 1,000 for 2.2 s, although its budget was back at 131,000.
2. **A window stayed small for 3 s after the overload had ended**, because it had no way to know that.
3. **The budget followed a reply rate that a stall had lowered.** After the watermark had stood for 2 s, the
   budgets restarted from 5,000, and their rejections shrank the windows again. The cluster was idle for most
   of the 7 s that the recovery took, and the slowest payment waited 5.9 s.

The stall in that run, and probably in the first of the two cases, was a second fault: the sibling of a paused
node was still catching up after its restart. [Catch-up](catch-up.md) is now faster too.

The scenario in `simulator/tests/scenarios/backlog.rs` pauses two siblings for 2 s under 8,000 payments/s. The table
gives the time from their resumption to the last late answer, over eight seeds. In the second column, the client's node
is killed at that moment, and the load moves to nodes that had none.

| Variant | Stall, ms | Stall and failover, ms |
| --- | --- | --- |
| Before | 2,686 to 3,644 | 2,382 to 2,859 |
| **All changes** | 884 to 1,245 | 1,182 to 1,527 |
| Without `has_spare_capacity` in response frames, which restores a window | 2,484 to 3,644 | 1,395 to 2,848 |
| Without the [peak rate](overload.md#a-stall-is-not-a-measure-of-capacity) in admission | 1,285 to 1,644 | 1,782 to 1,924 |
| With a peak of the node's own replies only | 884 to 1,245 | 1,782 to 1,924 |
| A window shrinks from what is in flight, not from its recent peak | 884 to 1,244 | 1,182 to 1,527 |

The last change gains nothing here. It stays for the first cause, when the backlog lasts and so no node reports
spare capacity. On the VMs, a pause of two siblings for 2 s now had a highest latency of 3.0 s, and the backlog
drained at the cluster's capacity. Near capacity the gain is larger than under faults. On the same 16 VMs, at 4M/s
for 30 s:

| Build | Committed/s | p99, ms |
| --- | --- | --- |
| Before | 3.70M, 3.72M | 3,047, 2,474 |
| After, before that run | 3.96M, 3.96M | 598, 586 |
| After, following it | 3.96M, 3.96M, 3.95M | 473, 532, 438 |

At 8M/s offered, they committed 3.58M/s before and 3.56M/s after.

### How far the flag may open a window

The figures above are for the first rule: any frame with the flag raised the limit to twice the most that the node had
ever accepted. A fake node that set the flag after every cut of an overload failed two tests of resent operations. I took
the fake for wrong and changed it. [A review](independent-check-rounds.md#fifth-round) showed that a real node does the same
whenever it renews its budget, so the first fake is back, and the client changed. These rules all use the accepted count once:

| Restores if the limit is below | or after a steady flag for | To | Sent per outcome in the fake's overload | Stall, ms | With failover, ms |
| --- | --- | --- | --- | --- | --- |
| 1/2 of the accepted count | never | that count | 1.05 | 1,437 to 2,725 | 1,384 to 2,848 |
| 3/4 | never | that count | 1.05 | 1,084 to 1,643 | 1,384 to 2,848 |
| 3/4 | 250 ms | that count | 1.33 | 1,084 to 1,444 | 1,384 to 1,847 |
| **3/4** | **450 ms** | **that count** | 1.05 | 1,084 to 1,643 | 1,384 to 1,924 |
| 3/4 | 450 ms | twice that | 3.35 | 1,085 to 1,444 | 1,384 to 2,046 |

Real nodes still get more resends than without the flag. Three nodes on two cores of a loaded machine, offered 3M/s, were
sent 2.9, 2.4 and 2.3 operations per payment, and committed 0.96M, 1.56M and 1.07M/s. A client that ignored the flag sent
1.8, 1.4 and 1.9, for 0.97M, 1.42M and 1.31M/s. The first rule had sent 2.7 to 4.2. The next thing to try is a node that
withholds the flag for an interval after each rejection.

## Nodes that are slow, but not by much

**200 ms of network delay** is below the probe timeout, so a suspected node passed its probes and got its traffic
back. A batch crosses that link three times. In each of three such faults, p99 returned to 730 to 960 ms while the
delay lasted or as it ended. A suspected node's probe is now good only within 100 ms of the fastest round trip.
Three further faults had no relapse.

**A node that is barely fast enough** catches up, serves for a second or two, and falls behind again. Two of 100,000
simulator seeds failed that way, with a node slowed 30 to 41 times: new clients trusted it, and their calls took 500 to
700 ms. To compare remedies, 6,000 seeds ran with every outage changed to such a slowdown.

| Remedy | Late calls, of about 83,500 | Outages with more than 2, of about 2,630 |
| --- | --- | --- |
| None | 301 | 38 |
| After copying blocks, the status is "not serving" until the replica has kept up for 2 s | 264 | 30 |
| **For 3 s after any excessive lag, the status has `has_recent_lag`, and clients prefer other nodes** | 141 | 13 |

Ranking such a node as slow, as measured here, failed one other seed: clients stayed on a very slow node, because its
siblings had lagged too and ranked the same. It now ranks as recovering, between healthy and slow.

Both seeds passed with the first remedy too, but only because it shifted their schedules; one of the nodes had never
copied a block. Rejecting batches during such a period was not built: near capacity every replica of a shard can have
lagged recently, whereas a preference costs nothing when all nodes share it.

## Open: the end of a network delay

With all of the above, at `0f00f77`, no second of 29 single faults had a p99 above 1,028 ms. That figure came when a
network delay was *removed*: p99 was 745, 1,028 and 786 ms for three seconds. One of the other three removals had 504 ms, and
two had nothing. So the rise at the end of a delay, which I had attributed to a relapse, has a second cause. The untested guess is
that the removal drops the queued packets, and that a connection to that node waits for a retransmission timeout. The next step
is a trace of the clients' routes and of the row's bypass at that moment.

Two faults of the test itself are worth knowing. A script that asked each node whether it led, and killed it if so, also killed
the successor, which had been elected before its own check ran. And starting that check on all 16 one-core VMs raised p99 to 490
to 680 ms by itself, 2 s before the fault.

## Why a silence timeout is not enough

The design asks for one detector in the client. So each other rule was switched off alone, in a build of `6c9aef0`, and the client's 91 scenarios ran.

| Rule that was off | Further failures | One of them |
| --- | --- | --- |
| A batch is lost if other nodes have finished its block | 7 | `batches_that_a_healthy_looking_node_loses_are_resent` |
| A node fails if its last cut is behind another node's finished block | 2 | `isolated_node_is_detected_by_its_lag` |
| A late read, and a first retry, avoid a node that is behind | 1 | `first_retry_avoids_a_replica_that_is_behind` |
| All three | 10 | `read_through_a_lagging_node_includes_the_commit` |
| The probe timeout grows when most rows are slow | 1 | `delays_that_several_rows_show_cause_no_further_resends` |
| A suspected node's probe must be fast | 2 | `suspected_node_gets_no_traffic_while_its_link_stays_slow` |

All five stay. No timeout can replace the first: a stall of the whole cluster for 2 s must cause no resend, a batch that one answering node loses must
have its outcome within 1.6 s, and only another node's progress tells those apart.

The alternative is that the node reports every such fault itself: an accepted batch that several cuts have missed, and silence of all its peers. That was
not built. It moves the same comparisons into the node, where they would reject batches under overload, and it gives up the only end-to-end check.
Most causes in [the simulator's open failures](simulator.md#open-failures) were nodes that reported no lag although they had one.
