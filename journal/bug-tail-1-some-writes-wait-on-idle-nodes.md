# tail-1: On stalling machines, some writes wait for seconds beside idle nodes

Status: open

**Found by** the lead developer, a model, on [twenty VMs](where-the-time-goes.md#fifth-table-d72a111d). **Promise:** F17.

**How it shows.** Half of `national` passes gateways, and the hosts take a tenth of the CPU time or more. A few percent of every generator's writes build a backlog, while the median is normal and the nodes are half idle.
At 1M/s, p99 was 5.6 s, against 573 ms for `5fbb0534` on the same VMs. A second run had 6.0 s, but one of its gateways had lost five of eight cores. At 1.5M/s on other VMs, p99 was 10.8 s.
Three other runs at 1M to 1.2M/s had 397 to 602 ms. No run had a violation.

It is probably a regression after `5fbb0534`. So may be the lower rate in an overload, 1.42M/s against 1.75M/s.

**Cause,** not traced. In the first run, the backlog began when two nodes were substituted, only writes waited, and a gateway on a quiet host then lost callers. The suspects:

- The credit of a sibling that has inherited callers. At a delay of two periods, its rate grows by about 7% per period, and [old peaks are now forgotten](append-window.md).
- A false start of the append window.
- [Load shedding](load-shedding.md), which may take a stalled thread or a waiting node for an overload.

**Question for twenty VMs.** Do `5fbb0534` and `96e4120c` differ in the tail at 1M/s, or in the overloaded rate, when they alternate on one set of VMs? If so, do the writes wait for credit or after a 429?

**Test.** None: stopping four nodes and a gateway for 35% of the time did not reproduce it.
