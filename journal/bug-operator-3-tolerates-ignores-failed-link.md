# operator-3: With one failed link, `status` says `healthy` and `Tolerates 1`, and one node's restart halts the ledger

Status: fixed

**Found by** the tester `operator`, a model acting as a tester. **Promise:** O7.

**How it shows.** One link between two nodes has failed: `status` says `healthy` and `Tolerates 1`, but the third node's restart halts the ledger.

**Cause.** `ClusterHealth::assess_samples` and `count_spare_members` (`crates/cli/src/health.rs`) count the nodes that report `is_serving`.
A replica serves if it reaches a majority including itself (`ServiceMonitor::get_lag_state`, `crates/node/src/replica/service.rs`),
and a voter counts as voting if it has the feed, also through a proxy (`Sequencer::get_status`). `NodeStatus` does not say
which peers a node cannot reach.

**Fix.** A node's status lists the siblings and fellow voters that have been silent for 3 s and two intervals. Voters send each other an empty frame per second, because followers exchange nothing else. `status` counts a pair that is silent in both directions as one failure, names it, and is `degraded`. The metric `spare_peers` gives the alert the same view. `/readyz` is unchanged, because such a node does serve.

**Tests.** `failed_link_counts_against_the_tolerance`, and a case in `prometheus-alerts.test.yml`. The script fails on be566a7 and passes now.

**Cost.** `status` takes a second sample after 1.5 s before it reports a link. Nodes of 0.3.0 report none.

**Without the fix.** The unit test fails if `status` ignores the links, and the alert's case without `spare_peers` in the rule. Only tests that cannot fail CI covered the nodes' part.
The new cluster test `metrics_of_the_alerts_show_the_serving_shards_and_a_silent_peer` does not finish without the keepalive frames, or without the list of silent peers.
