# replication-4: One failed link and one SIGTERM restart halt the ledger until the link is repaired

Status: not reached

**Found by** the tester `replication`, a model acting as a tester. **Promise:** F11.

**How it shows.** A voter restarts while the link between the other two has failed: the ledger halts until the link is repaired.

**Suspected cause,** from reading the code. `VoterView::new` (`crates/sequencer/src/recovery/plan.rs`) selects the first voter that answers *this* node, and
`Recovery::poll` (`recovery/mod.rs`) plans only on a node that selects itself. Node 3 selects node 2, and node 2 selects
node 1. Node 1 selects itself, but has no status of node 3, so it has no plan. Nodes 2 and 3 both have statuses that permit a
recovery, and never take over: there is no timeout for a coordinator without a plan, and probes use no proxy
(`Message::is_leader_traffic`).

**Test.** [`test_voter_restarts_beside_one_failed_link`](../tests/known_bugs/test_sequencer.py), an expected failure.
