# tail-1: On stalling machines, some writes wait for seconds beside idle nodes

Status: open

**Found by** the lead developer, a model, on [twenty VMs](where-the-time-goes.md#fifth-table-d72a111d). **Promise:** F17.

**How it shows.** Half of `national` passes gateways, and the hosts take a tenth of the CPU time or more. A few percent of every generator's writes build a backlog, while the median is normal and the nodes are half idle.
At 1M/s, p99 was 5.6 s, against 573 ms for `5fbb0534` on the same VMs. A second run had 6.0 s, but one of its gateways had lost five of eight cores. At 1.5M/s on other VMs, p99 was 10.8 s.
Three other runs at 1M to 1.2M/s had 397 to 602 ms. No run had a violation.

**It is no regression.** That was the first guess, with the [append window](append-window.md) and [load shedding](load-shedding.md) as suspects.
So `5fbb0534` and `96e4120c` alternated on one set of twenty VMs, for 35 s each with 6M accounts and half of the load over HTTP. No verified run had a violation; one verification of `5fbb0534` was cut off.

| Offered | Commit | Committed per second | Median, s | p99, s | Stolen cores of 80 |
| --- | --- | --- | --- | --- | --- |
| 1.2M/s | `5fbb0534` | 1.02M, 1.13M, 1.21M | 1.3, 0.9, 0.3 | 13.8, 7.1, 1.2 | 11.6, 14.2, 5.3 |
| | `96e4120c` | 1.03M, 1.22M, 1.14M | 0.7, 0.4, 0.5 | 13.2, 0.9, 8.0 | 11.8, 13.0, 12.8 |
| 2.2M/s | `5fbb0534` | 1.13M, 1.08M | 9.1, 11.7 | 29, 29 | 10.7, 13.1 |
| | `96e4120c` | 1.42M, 1.24M | 7.4, 8.0 | 24, 26 | 7.7, 13.9 |

**Cause.** The slow runs are overloads. The hosts took up to 2.3 of a single node's four cores, and each round waits for its row's slowest node. So the capacity fell to 1.0 to 1.4M/s while a third of the cores were idle.
The backlog is not shared equally: the nodes' admission limits differed by a factor of four, so the median stayed low while the callers of some nodes waited.

**Fix.** None was tried. Moving shards off a slow node within seconds would raise the capacity.

**Test.** None: stopping four nodes and a gateway for 35% of the time did not reproduce it on one machine.
