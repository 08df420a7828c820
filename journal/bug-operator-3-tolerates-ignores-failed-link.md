# operator-3: With one failed link, `status` says `healthy` and `Tolerates 1`, and one node's restart halts the ledger

Status: not reached

**Found by** the tester `operator`, a model acting as a tester. **Promise:** O7.

**How it shows.** One link between two nodes has failed: `status` says `healthy` and `Tolerates 1`, but the third node's restart halts the ledger.

**Suspected cause,** from reading the code. `ClusterHealth::assess_samples` and `count_spare_members` (`crates/cli/src/health.rs`) count the nodes that report `is_serving`.
A replica serves if it reaches a majority including itself (`ServiceMonitor::get_lag_state`, `crates/node/src/replica/service.rs`),
and a voter counts as voting if it has the feed, also through a proxy (`Sequencer::get_status`). `NodeStatus` does not say
which peers a node cannot reach.

**Test.** [`test_failure_tolerance_accounts_for_a_failed_link`](../tests/known_bugs/test_status.py), an expected failure.
