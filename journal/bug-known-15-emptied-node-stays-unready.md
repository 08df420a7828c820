# known-15: Near capacity, an emptied node recovers slowly

Status: partly fixed

**Found in** [archive.md](archive.md). **Promise:** F2, F12.

**How it shows.** A node's disk is emptied near capacity: it stays unready for minutes; one was never seen ready in four.

**Cause.** On a saturated core, the sources read chunks at the lowest priority, and the receiver had only four chunks in flight. The throttle's floor, the rate of the log, was a second limit.

**Fix.** The `Transfer` lane has the niceness of execution, a node receives 16 snapshots at once, and the floor is four times the rate of the log.

**Failed attempt.** The report blamed the floor. Raising it alone changed nothing.

| Build, one run each on a loaded machine | Snapshots of 60 after 60 s |
| --- | --- |
| be566a7 | 39 |
| The higher floor | 29 |
| With niceness 5 and 8 transfers | 46 |
| With 16 transfers | 60 |

**What remains.** In that last run the node served 30 of 60 replicas after 60 s, and the slowest was 289 blocks behind. So the script still fails, and the time until the node is ready was not measured.
Admission does not yield to a recovering node, which has only the spare capacity for the blocks after its snapshots. Moves were not measured.

**Cost.** During a recovery, payments share the sources' CPU with the transfer.

**Test.** [`test_emptied_node_becomes_ready_near_capacity`](../tests/known_bugs/test_overload.py) remains an expected failure. A unit test of `throttle.rs` covers the floor.
