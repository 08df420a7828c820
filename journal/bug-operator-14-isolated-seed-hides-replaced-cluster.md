# operator-14: After the original nodes were replaced, one isolated seed makes new clients miss a working cluster

Status: fixed

**Found by** the tester `operator`, a model acting as a tester. **Promise:** F1, C1.

**How it shows.** All original nodes were replaced, and one seed restarts while it is isolated: new clients that select it miss the working cluster.

**Cause.** `query_seeds` (`crates/client/src/connection.rs`) takes the first seed's configuration, also from a node that is not registered.
That is the `genesis` of its node file, whose placements name only nodes 1 to 3, and whose node list lacks nodes 5 and 6.
`Discovery::check_routes` (`crates/client/src/core/discovery.rs`) probes only the nodes of that configuration, and the other seeds are never asked again.

**Fix.** `query_seeds` prefers a seed that serves. While requests wait and a shard has no working replica, a client asks the seeds again (`config_refresh.rs`), which also frees a gateway that connected in that state.

**Left.** A removed node whose known peers are all gone cannot learn of its removal, so it does not exit. It does not serve, so clients no longer take its configuration.

**Tests.** `seeds_are_queried_again_if_no_known_replica_works`. The script fails on be566a7 and passes now.

**Cost.** In an outage, each client with waiting requests opens a connection to the seeds every 0.5 to 8 s.

**Without the fix.** The test's request times out if the seeds are not asked again.
