# operator-10: `local start` fails on a local cluster from which a node was removed

Status: not reached

**Found by** the tester `operator`, a model acting as a tester. **Promise:** O2.

**How it shows.** A node was removed from a local cluster: `local start` fails.

**Suspected cause,** from reading the code. `LocalCluster::spawn_missing_nodes` (`crates/cli/src/local_cluster/mod.rs`) starts every node of `cluster.json`, and fails if one exits.
`node remove` does not update that list.

**Test.** [`test_local_cluster_restarts_after_node_remove`](../tests/known_bugs/test_membership.py), an expected failure.
