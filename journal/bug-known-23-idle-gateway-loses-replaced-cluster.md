# known-23: A gateway that is idle while all nodes are replaced does not find the cluster again

Status: fixed

**Found in** [client-configuration.md](client-configuration.md). **Promise:** C1.

**How it shows.** All nodes are replaced while a Rust client or gateway is idle: it does not find the cluster until it restarts.

**Cause.** `Discovery::check_routes` (`crates/client/src/core/discovery.rs`) runs only while there are tasks, and probes only the nodes of the cached
  configuration. `query_seeds` runs only at connection time (`client/mod.rs`).

**Fix.** An idle client sends a ping every 3 s, whose answer announces the configuration version. It also asks the seeds again, as for [operator-14](bug-operator-14-isolated-seed-hides-replaced-cluster.md). A separate gateway connects at its start instead of its first request.

**Left.** A process that is cut off during the replacement of all nodes and all its seeds has no address to try, and needs a restart with the new profile.

**Tests.** `idle_client_learns_of_added_nodes`. The script fails on be566a7 and passes now.

**Cost.** One connection and one frame every 3 s per client. At first a probe suppressed the ping: see [leaders-4](bug-leaders-4-idle-client-stops-pinging.md).

**Without the fix.** Without the pings, the test's client keeps its old configuration.
