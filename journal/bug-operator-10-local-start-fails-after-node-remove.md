# operator-10: `local start` fails on a local cluster from which a node was removed

Status: fixed

**Found by** the tester `operator`, a model acting as a tester. **Promise:** O2.

**How it shows.** A node was removed from a local cluster: `local start` fails.

**Cause.** `LocalCluster::spawn_missing_nodes` (`crates/cli/src/local_cluster/mod.rs`) starts every node of `cluster.json`, and fails if one exits.
`node remove` does not update that list.

**Fix.** A node that exits as removed leaves `cluster.json`. `local` commands lock the directory, so overlapping ones cannot lose a process ID. A node from `node add` may have any host and options, so it remains the operator's to start; the manual now says so.

**Tests.** `local_cluster_restarts_without_a_removed_node` and `concurrent_local_starts_record_every_process`. The script fails on be566a7 and passes now.

**Cost.** `local stop` waits for a running `local start`.

**Without the fix.** Both tests fail on be566a7.
