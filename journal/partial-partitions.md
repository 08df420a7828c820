# Partial partitions

On six nodes, cutting the links between the sequencer's leader and two replicas of one shard stopped all
commits. The leader kept its quorum, so nobody replaced it, but it never got that shard's majority of reports.

## Choice

Such a node exchanges its leader traffic through a proxy. Moving the leadership was not built: the
successor can have failed links too, and no voter need reach every node.

A request for a proxy names no leader, because a node that restarts behind a failed link knows none. A
candidate passes it on only if its own link works, so a dead leader causes one request per node and retry:
every 100 ms up to 125 nodes, and every 3.6 s at 1,000. The leader keeps at most 64 routes.

| Blocked links, six nodes, sequencer simulation | Simulated time until the watermark advances |
| --- | --- |
| Leader to siblings | 0.41 s |
| Siblings to leader | 1.04 s, of which 0.75 s is the report timeout |
| Both | 0.61 s |

## What failed

With the proxy alone, outages that block a random subset of a node's links failed 20 of about 3,000 seeds.

| Cause | Fix |
| --- | --- |
| Voters that did not hear the leader sent it vote requests, which it counted as responses. It led without a quorum. | Only responses count. That left 7 failures. |
| A node that could receive but not send kept accepting batches, until the client's timeout of 3 s. | It stops serving when the watermark passes an uncertified entry, or its reports stay lost. |
| A node behind a relay had working pushes and reports, but its direct requests were lost. | An overdue request starts the search too. |

## Idle writers

A node without entries had nothing to stall, so it looked healthy, and a new client's first batches took 776 ms in the simulator.
An idle writer now pings its siblings. Pings start at every fourth block, so those of all shards share a frame with the digests.

At first, a sibling answered at once if it had made the sender's watermark durable. An intermittently slow disk passed that test, and a late
acknowledgement of an entry counted as a timely answer. A new client then still waited 777 ms, also when the node did report a recent lag: its batches
had left before that report arrived. Now a ping is answered after a log write, entries and pings have the same timeouts, and a late one causes
a ping in every block. A client resends at once if the answer to its first contact reports a recent lag.

Rejecting batches during that time was not built. With one sibling down and some packet loss, both remaining replicas would be late now and then,
and the shard would reject everything. One late request is not reported, so that a single stall under load moves no clients.

A machine that is 2,300 times slower answers probes, and its siblings answer its pings, but each ID check takes 500 ms. The leader could not substitute it,
because a paused node had the row's only slot (1 of 36,000 seeds). So a late ID check, and a late write for the node's own ping, count as late requests too.

A node without replicas counted as serving even while its reports were lost. A client with an old configuration then waited 3 s for
the current block there. The node now reports the lag itself, and rejects that request.

## A node that cannot send to its relay

The leader served such a node directly for 5 s, and then found the fault again after 750 ms. If the watermark needed that node's reports,
it stalled that long in every cycle (2 of 200,000 simulator seeds).

| Option | Result |
| --- | --- |
| Stay direct until a copy of a report has passed the relay | Ended the cycle, but changed the choice of relays, and failed the test in which half of the nodes cannot send to the leader |
| **Each report takes both relays, and the proxy is the only fallback** | One failed link costs nothing. Two cost one report timeout, once |

A proxy needs no expiry timer, because the node goes on using its relays, and each push says whether those copies arrive. The leader itself is
the first candidate, so a group that loses both relays has the same gap of 302 ms as with the direct path. That removed the 5 s of direct service,
the reduced pushes to nodes that are down, the node's own timer for direct reports, and the report of a stalled push.

With two paths, a relay's own report no longer shows that it can reach the leader. So the leader replaces a relay that forwards nothing for a
report timeout, and selects it again only after the rest of its group has failed too. At first a relay also lost its role when it became a voter.
That moved a node to two relays that it could not reach, 10 s into an outage (599 ms), so a working relay now stays.

A relay that the leader could not reach still forwarded reports, and the nodes behind it refused to be its proxy, because their own pushes were overdue.
With one group, that stopped all cuts (1 of 96,000 seeds). A relay that asks for a proxy is now replaced, and a node whose proxy is the leader can be one.

## The design in 0.5.0

Nodes exchange the feed, reports and requests with the sequencer's leader. Above 24 nodes per core of the leader, or 192 in all,
the feed and each report pass through both relays of a node's group ([why](sequencer-messages.md#relays)).

When any of that traffic is overdue, the node asks
other nodes in turn to be its proxy. Both ends then also send that traffic through the proxy, until the link works again.
Raft uses no proxy, so a voter that needs one is replaced like a failed voter.

A node judges in one place whether it can serve a shard (`node/src/replica/service.rs`; [why](partial-partitions.md)). It rejects batches unless:

| It can | That is |
| --- | --- |
| Write | Its log accepts records, and its disk has more free space than the reserve. |
| Report | Cuts reach it, and its reports reach the leader. |
| Certify | The watermark is not far past an entry that no majority has acknowledged. An idle writer sends pings instead, which siblings answer after a log write. |

If its ID checks, entries or pings were repeatedly late, it still accepts batches, but clients prefer its siblings. A lag behind the watermark
counts only if an idle node's log writes are slow too, if fewer than two siblings answer it, or during an upgrade from rules version 2, when siblings send no decisions.
