# capacity-2: Two slow nodes halve the rate, while the others are idle

Status: partly fixed

**Found by** a model that tested 0.5.0.

**How it showed.** Six nodes in three rows, 35 ms apart, run `national` at 300,000/s. Two nodes of different rows lose half of their CPU time. On 0.5.0, 85,000 to 127,000/s committed, and `admission_limit` fell to its floor. With [one window per node](one-controller.md), two runs of three committed about 165,000/s, and the limit fell to 4.6M. The third kept 284,000/s. The machine was loaded in all three.

**Cause**, as read. With substitutes, a block's 8 to 10 rounds cross regions, and take over 200 ms at any size. The budget of 0.5.0 was cost over service time, so each smaller block measured less. That budget no longer exists.

**State,** in the load model only. With two nodes at a third of their speed, 287,000 and 288,000 of 300,000 contended payments/s are decided over 40 s, with a p99 of 1 to 4 s. The script needs nine idle cores, and was not run again.

**Open: a long overload.** Six simulated nodes with a capacity of about 920,000/s were offered twice that for 30 s, and then drained the backlog. The table has the lowest 10 s of each run's first 70 s, in thousands per second.

| Round trip between rows | As committed | With the bound of [window-1](bug-window-1-overload-onset-causes-resends.md) |
| --- | --- | --- |
| None | 468 and 750 | 699 and 835 |
| 30 ms | 599 and 603 | 742 and 698 |

In the traces, the fall begins when a node falls behind under the standing queue, and is substituted.
Clients then move and resend. Probes measure the other nodes' queues as a base delay, so some nodes aim for nine periods while others get no credit.
The window still has no direct measure of the time that grows with the cost. The reports' `processing_time` could be one.

**Test.** `round_trips_beside_two_slow_nodes_do_not_lower_the_rate` requires 80%. It was not run on 0.5.0. The long overload has no test.

**Expected failure.** `known_bug_latency_recovers_beside_two_slow_nodes_in_distant_rows`. From 20 to 30 s after the slowdown, p99 was 3.4 to 4.2 s in three seeds.
