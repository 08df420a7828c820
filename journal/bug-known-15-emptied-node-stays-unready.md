# known-15: Near capacity, an emptied node recovers slowly

Status: fixed

**Found in** [archive.md](archive.md). **Promise:** F2, F12.

**How it showed.** A node's disk is emptied near capacity: it stays unready for minutes; one was never seen ready in four.

**Cause.** On a saturated core, the sources read chunks at the lowest priority, and the receiver had only four chunks in flight. The throttle's floor, the rate of the log, was a second limit.
Admission did not yield, so the node had only the spare capacity for the blocks after its snapshots.

**Fix.** The `Transfer` lane has the niceness of execution, a node receives 16 snapshots at once, and the floor is four times the rate of the log.
Once a node that reports has had a replica without a vote for 5 s, the leader's budget is half of the capacity. A node with a full or stalled disk does not count.

**Failed attempt.** The report blamed the floor. Raising it alone changed nothing.

| Build, one run each on a loaded machine | Snapshots of 60 after 60 s |
| --- | --- |
| be566a7 | 39 |
| The higher floor | 29 |
| With niceness 5 and 8 transfers | 46 |
| With 16 transfers | 60, and 30 replicas served |

**Tests.** [`test_emptied_node_becomes_ready_near_capacity`](../tests/system/test_overload.py) passed in two runs of two with the lower budget, and failed in one of one without it.
It passed once more after the fix for [throttle-2](bug-throttle-2-recovery-budget-falls-to-its-floor.md).
Unit tests of `throttle.rs` and `admission.rs` cover the floor and the budget. The load model does not show the bug: its node recovers in 20 s either way.

**Cost.** During a recovery, a load above half of the capacity queues in the clients. That lasts for as long as a running node cannot catch up, such as one that reaches no sibling; stopping it ends the limit.

**Not changed.** Admission does not yield to a move, which reduces no redundancy. A move has the faster transfers, and its duration near capacity was not measured.

**Since [one window per node](one-controller.md)**, there is no budget to halve, and the test failed again. A recovery now [takes the CPU time that it needs](recovery-speed.md#recovery-beside-a-saturated-core).
`recovery_of_a_restarted_node_does_not_wait_for_the_background_lane` covers the flush.
