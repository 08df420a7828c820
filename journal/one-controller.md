# One window per node

It replaces the [leader's budget](flow-control.md), the [bounded share](admission-window.md) and the
[congestion control](bug-admission-2-saturation-exceeds-the-gap-bound.md).

## Problem

Those three had 34 constants, combined by minima, and each had its own rule that told a stall from a queue. The budget was cost over service time, so round trips
and noisy machines lowered it: twenty VMs that had carried 1.2M/s fell to 0.3M/s, with 45% of their cores idle. A slow recovery halved it.

## Design

A period's admitted cost is a *cohort*. Its *delay* runs from the submit deadline until half of it is in verified blocks. With delays in periods:

    credit = rate - (unfinished cost - rate x (target + 1)) / (target + 1)

That is twice the rate with an empty window, and nothing at 2 x (target + 1) periods of it. The model is that of BBR (draft-ietf-ccwg-bbr): a measured delivery
rate, a minimum delay, and probes that drain the queue. Unlike BBR, the window aims for a standing queue, because executors need a next block.

| Rule | Without it |
| --- | --- |
| The target is 3 periods, or 1.5 times the base delay. | With 2, links that rounds saturate were idle between blocks. |
| The rate is measured between the times at which cost finishes, and falls at once only if all were late. | A stall would count as a low capacity. |
| Until then, a late window uses what the last period finished. | A sudden loss of bandwidth stopped commits for 3.9 s instead of 2.2 s. |
| A second window with a target of 0.5 covers the uncertified cost. Beside an [append window](append-window.md), its target is 1. | The first sees nothing finish without a leader: a gap of 4.4 s. |
| A node's rate is at least the mean of all nodes' admissions. | Not measured alone. All nodes see one queue, so nothing else makes their shares converge. |
| A limited credential beside an unlimited one has a target of 0.5. | The steady caller's p99 would be that of the queue, about 0.8 s. Not run. |
| A probe halves the credit for one round trip. All nodes start it at the same block time. | A latency above the target lowers the rate to nothing. |

The leader only sums two figures of the reports. The cuts' stretching, the links' windows, the history's byte limit and the pacing of frames remain.

## Results

The load model at about twice its capacity, decided per second over 10 s, one seed. The new column is the first version with a target of 3.

| Cluster | Old | New |
| --- | --- | --- |
| 3 nodes | 1.76M | 1.77M |
| 3 nodes, early cuts | 1.56M, with 1.06 sends per payment | 1.80M, with 1.00 |
| 6 nodes | 2.87M | 3.23M |
| 12 unequal nodes | 3.90M | 4.10M |

The cost: beside a greedy credential, the steady one has a p99 of 420 to 450 ms instead of 320 ms.

## What failed

- **Credits as rates.** The client's token bucket held 1.25 periods, and a higher rate also shrank its debt. Clients spent up to 2.2 times a credit in one period,
  and then nothing. No rule was stable on that. A credit is now a grant that the next one replaces. A caller that arrives within a period gets only what is left of it.
- **A correction of half the excess.** The unfinished cost shows a cohort for several periods, so blocks alternated between 0.1 and 2 times the rate.
  The gain is now 1 / (target + 1). The greedy credential's short target keeps the long one's gain; with its own, the steady p99 was 640 to 700 ms.
- **The base delay from the probe's cohort alone.** The large blocks after a drain delayed it, and the target rose from 2 to 7 periods. It is the lowest delay of the probe.
- **A drain to a fixed level.** If the level follows the rate, a long latency never reaches it, and the rate fell to 2%. If it is fixed at the start, a drop of the
  capacity passes for latency. One round trip needs no level.
- **A probe every 16 periods.** It cost 5% of the capacity at a latency of one period, and kept a window with a long one from growing. Only a late window probes that often.
- **A cohort's cost as a rate.** After a pause of the process, one cohort holds several periods, and the window doubled. Cohorts now have a duration.
- **Partial stalls.** While some shards had no majority, the others' certifications looked like half the capacity. Streams without a reachable majority no longer count.
- **Two independent rates.** On twelve real nodes with saturated links, the first window kept its initial rate while entries starved the rounds, and a probe later restored
  the rate of a burst. Delays reached 7 s, and 25,000/s committed, against 42,000/s before this design. The certification's rate now bounds the other in each period.
- **Storing that bound, and restoring only the rate of timely cohorts** (the commit "Bound the window by the certification's rate"). It gave those links 40,000 and 44,000/s,
  with gaps of 2.2 and 1.5 s. But beside fsyncs of 500 ms, 16,600 of 30,000/s committed instead of 29,800, and the scenario of 500 callers failed.

Not built: a base delay from the sequencer's commit time, which omits the rounds and slow disks of non-voters; and a minimum over a sliding interval, which a
slowly growing queue raises without bound.

## Open

- Under a long overload with distant rows, the slowest row falls behind and is substituted. Nodes then differ in their base delays, and some starve. See [capacity-2](bug-capacity-2-slow-nodes-lower-admission.md).
- Flow control has 42 constants instead of 80. Six are the window's, and 14 pace frames. Charging a frame's cost to the credit could replace most of those.
- `test_commit_rate_recovers_after_repeated_stalls` is still intermittent on a machine with a load average of 100 to 280. Four of six runs failed, at 28 to 54% of the offered rate.
  Four runs of a copy that samples each thread had 105 to 139%, with a busy core throughout. No failing run has a trace.
- `test_emptied_node_becomes_ready_near_capacity` failed without the halved budget, until [recoveries flushed their own history](recovery-speed.md#recovery-beside-a-saturated-core).

## Rules beside the window

5. While no replica of a shard serves, a client resends no batch that a reachable node still has. A batch that missed its block goes only to a replica where none has for 3 s.
   Nor does it resend a page of the feed that a slow link may still deliver ([why](bug-portals-5-export-resends-pages-on-a-slow-link.md)).
   While a sibling is substituted, a node that holds every shard reports only verified blocks as finished, so clients do not resend batches that wait for a digest.

A node whose history flushes [fall behind](../docs/operations.md#slow-nodes) admits less, and then starts no block. It also admits less while stretched blocks enlarge its ID window.

The driver reports each link's *backlog*: the bytes that it has not written, and their age ([why](bug-stress-5-burst-leaves-permanent-congestion.md)).

- Batches become entries only while the links to a majority have less than about 100 ms queued. Blocks and snapshots for a sibling use the rest of that window.
- No timeout repeats an entry, a round or an answer whose first copy is still queued.
- A link with over 400 ms queued gets no entries or effects. Its peer fetches them later.
- Sequencer messages, votes and requests overtake the backlog.

A node with less than 512 MiB of free disk space stops serving: it rejects batches, and still votes and answers reads.

With more than four blocks above the watermark, a block interval under 200 ms stretches to 200 ms. Snapshot transfers have no rate limit,
but while a block is over three quarters of a period old, they get only four times the rate of the log.

Above 125 nodes, requests that every node may send to one sequencer voter are spread over time, and the
leader answers at most 1,000 current-block requests per second
([why](sequencer-messages.md#when-every-node-addresses-one)).
