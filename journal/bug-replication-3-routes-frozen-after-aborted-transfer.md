# replication-3: After an aborted leadership transfer, nodes ignore the leader's routes

Status: fixed

**Found by** the tester `replication`, a model acting as a tester. **Promise:** F8.

**How it showed.** A leadership transfer is aborted: nodes ignore the leader's routes, so slow nodes are not substituted.

**Cause.** The leader's role ends when a transfer starts. After an abort, a new role of the same term counted its pushes from 0, and nodes took them for overtaken ones. That also froze their relays and their list of overdue reports.

**Fix.** A role continues the push count of the process's previous role in the same term.

**Safety.** The count orders only routes and relays, which never change a result.

**Cost.** None.

**Test.** `routes_apply_after_an_aborted_leadership_transfer` in [failover.rs](../crates/sequencer/tests/simulation/failover.rs).

**Script.** It showed the bug on be566a7, and passed with the fix, in one run each. Its variants were not run.

**Without the fix.** The test fails if the push count starts at 0.
