# replication-7: A voter that restarts while its removal is pending does not vote again

Status: not reached

**Found by** the tester `replication`, a model acting as a tester. **Promise:** F2, F1.

**How it shows.** A voter restarts while its removal is pending: it does not vote again, so one more failure halts the ledger.

**Suspected cause,** from reading the code. `plan_membership_step` (`crates/sequencer/src/reconfiguration.rs`) adds a learner only for a node of `select_desired_voters`, which
excludes `removing_nodes` and includes the unavailable node 4. So the fallback of `promote_learners`, which replaces obsolete voters
on the same nodes, has no learner for node 3.

**Test.** [`test_voter_that_restarts_during_its_removal_votes_again`](../tests/known_bugs/test_sequencer.py), an expected failure.
