# known-29: `bootstrap` does not wait for nodes that are starting

Status: not reached

**Found in** the test scripts of models that acted as testers, six times. **Promise:** O3.

**How it shows.** `bootstrap` runs right after the nodes' start: it exits at once with "node N must be running", whatever `--timeout` is.

**Suspected cause,** from reading the code. `Deployment::bootstrap_cluster` (`crates/cli/src/deployment/bootstrap.rs`) asks each node once, whatever `--timeout` is, and `/livez` answers before a node accepts clients.

**Test.** [`test_bootstrap_waits_for_live_nodes_that_are_starting`](../tests/known_bugs/test_deployment.py), an expected failure.
