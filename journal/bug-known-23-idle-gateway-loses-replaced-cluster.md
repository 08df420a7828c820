# known-23: A gateway that is idle while all nodes are replaced does not find the cluster again

Status: not reached

**Found in** [client-configuration.md](client-configuration.md). **Promise:** C1.

**How it shows.** All nodes are replaced while a Rust client or gateway is idle: it does not find the cluster until it restarts.

**Suspected cause,** from reading the code. `Discovery::check_routes` (`crates/client/src/core/discovery.rs`) runs only while there are tasks, and probes only the nodes of the cached
  configuration. `query_seeds` runs only at connection time (`client/mod.rs`).

**Test.** [`test_idle_gateway_finds_the_cluster_after_all_nodes_were_replaced`](../tests/known_bugs/test_gateway.py), an expected failure.
