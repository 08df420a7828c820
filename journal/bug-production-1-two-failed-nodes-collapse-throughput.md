# production-1: With rows 30 ms apart, two failed nodes cut commits to a small part of the load

Status: fixed in the load model

**Found by** a model that tested 0.4.0 under load.

**How it shows.** Six nodes in three rows run `contended`, and one node fails in each of two rows. Commits fell to 6 to 15% of the load, with a p99 of up to 29 s, on idle cores. 0.5.0 kept 12%. One failed node, or a round trip of 2 ms, had no such effect.

**Cause**, as read. As in [capacity-2](bug-capacity-2-slow-nodes-lower-admission.md), round trips alone made blocks longer than the control period, so the admission budget fell to its floor.

**Fix.** [One window per node](one-controller.md) replaced that budget. In the load model, two seeds decide all of 300,000/s from 5 s after the failures on, and p99 is 0.49 s again after 10 s.
The script needs idle cores, and was not run again.

**Test.** `round_trips_beside_two_failed_nodes_do_not_lower_the_rate`. It was not run on 0.5.0.
