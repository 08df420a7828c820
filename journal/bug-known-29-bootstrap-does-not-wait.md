# known-29: `bootstrap` does not wait for nodes that are starting

Status: fixed

**Found in** the test scripts of models that acted as testers, six times. **Promise:** O3.

**How it shows.** `bootstrap` runs right after the nodes' start: it exits at once with "node N must be running", whatever `--timeout` is.

**Cause.** `Deployment::bootstrap_cluster` (`crates/cli/src/deployment/bootstrap.rs`) asks each node once, whatever `--timeout` is, and `/livez` answers before a node accepts clients.

**Fix.** `bootstrap` waits for `--timeout` until a seed and then every node answers.

**Tests.** `bootstrap_waits_for_a_node_that_starts_late`, and the former expected failure `test_bootstrap_waits_for_live_nodes_that_are_starting`.

**Cost.** A node that never starts is reported after the timeout instead of at once.

**Without the fix.** On be566a7, the first test's `bootstrap` exits with "node 3 must be running".
