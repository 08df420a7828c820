# Many Rust clients

## Problem

`bench --clients 500 --rate 2M` on 16 local nodes collapsed: p99 7.2 s, and 1.25 sends per payment. The same run holds
when the machine has spare cores (p99 340 ms, 1.00 sends; nodes 6.3 cores and generator 4.6, against 4.6 and 1.1 with 12 clients).
So the cause is feedback under a CPU shortage. `MERGELEDGER_LOG=mergeledger_client=trace` names the cause of each resend.
In a starved run with 2.36 sends per payment:

- 70% of the frames had a probe. Every client probed each late or suspected node every 150 to 500 ms, and all chose the same reference nodes.
- 329,000 batches were resent because a probe took over 250 ms.
- 409,000 batches were rejected as `Overloaded`.
- A client without credit still sealed a batch of a few payments per shard and flush, and scanned all of them three times per 25 ms.

## Changes

| Change | Its own gain |
| --- | --- |
| The probe timeout is three times the delay that two rows have recently shown, up to 1.25 s | Fake cluster, all rows delayed: 3,180 resends per 10 s become 0, after the first 10 s |
| With many callers, a lateness of over 1 s and suspected nodes are probed once per second | Fake cluster: 232 probes in 20 s become fewer than 140 |
| Reference nodes start at a random shard, and rotate only if one does not respond | Not measured alone |
| Operations behind a backlog stay staged for up to 1 s | Not measured alone; a test bounds the request count |
| Read buffers grow from 16 KiB, instead of starting at 256 KiB | Resident memory at 500,000/s: generator 3,130 to 657 MiB, nodes 4,559 to 2,743 MiB |
| One scan of the tasks per tick, and a flag per staged shard | Not separable from noise |

Real runs at 2M/s with one node paused for 2 s, one run each. Other work shared the machine, so only the counts compare.

| Build | Machine load | Probes | Sends per payment |
| --- | --- | --- | --- |
| Before | 111 | 660,000 | 2.17 |
| Probes and buffers changed | 73 | 345,000 | 1.41 |
| All changes | 99 | 271,000 | 1.38 |
| All changes | 41 | 78,000 | 1.04 |

## Frames on separate machines

On 16 one-core VMs, 500 clients at 2M/s then had a p99 of 8 s. A node has 167 callers, and so receives 835 frames per second. In a profile,
its event loop and the VM's tunnel took 40% of the core, and execution 11%. Counters per second showed two multipliers of the frames:

- A node sent up to 2,700 frames per second to those callers: one for the reads, and one for each sibling whose decisions came before its own.
- When a node followed, or seemed slow to its clients, all 167 left it. Each went to all of its siblings, which then had 335 callers,
  made them skip intervals, and became late in turn. In a collapse, every node had 300 to 450 callers.

Runs of 15 to 18 s on new processes, with 1M or 4M accounts. The hosts were noisy, so the highest steal time of a node is given, from a sample of 8 s.

| Variant | p99, ms | Steal |
| --- | --- | --- |
| Before | 852 | 14% |
| A: outcomes wait for those of the node's other shards | 713 | 11% |
| A, and no skipped intervals during congestion | 8,028 | 28% |
| A and B: a follower keeps its callers | 4,129 | 17% |
| A and C: a client replaces a node with one other row | 705 | 6% |
| A, B and C, and no skipped intervals during congestion | 406 | 5% |
| A, B and C, and callers send 30 ms before the deadline instead of 60 | 1,106 | 13% |
| A to C, and D: clients suspect a node 500 ms later | 465, 510 | 7%, 4% |
| **A to D, and E: balances wait for the caller's outcomes** | 367, 360 | 4%, 3% |
| The same without D | 360 | 3% |
| The same with D, and 45 ms instead of 60 | 352 | 7% |

With E, a node sends one frame per caller and block, and none between the callers' slot and its report. It raises the p99 of their reads
from about 270 ms to that of payments. D gained nothing on quiet hosts. I kept it because the clients of the two collapses had scattered within
seconds, in the first case while no node reported a lag. D as measured made a failover take 1.5 s on the fake cluster,
so it now exempts a node that has fallen silent.

My first guess was that A alone was the regression. Sending all of a client's shards to one node, which forwards them, would save four fifths
of the frames, but add a copy of every payment; it was not built.

### On contended hosts

The fix did not hold on the next 16 VMs, with 40M accounts (`981ab1c`), while about 200 VMs were running. Runs of 20 s at 2M/s, on new processes:

| | 1 | 2 | 3 | Release 0.2.0 |
| --- | --- | --- | --- | --- |
| 500 clients: p99, ms | 8,094 | 1,130 | 9,830 | 7,930 |
| Committed per second | 1.59M | 1.98M | 1.72M | 1.69M |
| Highest steal time of a node | 26% | 14% | 21% | 19% |
| Then 2,000 HTTPS connections: p99, ms | 1,475 | 1,991 | 367 | Not finished |
| Their longest wait for a free connection, ms | 1,271 | 1,876 | 483 | |

So the collapse is no regression. In both tables it happened exactly in the runs with a steal time of 17% or more, but a busier VM may also show more
steal time. These runs also had more accounts, a larger admission window and the narrower D, and I did not separate those causes.

The connections sent batches of 300 to three gateways, each on its generator's 8-core VM. They carry 2M/s only while the mean latency is under 300 ms,
so they hardly drain a backlog. On the earlier VMs, with 4M accounts, they had 311 ms.

## Open

In the run at load 99, the admission limit fell from 20M to its minimum before the pause, and stayed there. With 12 clients at the same
load it rose to 44M, and p99 was 508 ms. The likely cause: the cost of frames and requests lengthens a block but is not in its admitted
cost, so a lower limit does not shorten it. Three quarters of the remaining resends follow `Overloaded`, because the clients' minimum and
initial credits together exceed such a limit.
