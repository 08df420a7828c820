# operator-14: After the original nodes were replaced, one isolated seed makes new clients miss a working cluster

Status: not reached

**Found by** the tester `operator`, a model acting as a tester. **Promise:** F1, C1.

**How it shows.** All original nodes were replaced, and one seed restarts while it is isolated: new clients that select it miss the working cluster.

**Suspected cause,** from reading the code. `query_seeds` (`crates/client/src/connection.rs`) takes the first seed's configuration, also from a node that is not registered.
That is the `genesis` of its node file, whose placements name only nodes 1 to 3, and whose node list lacks nodes 5 and 6.
`Discovery::check_routes` (`crates/client/src/core/discovery.rs`) probes only the nodes of that configuration, and the other seeds are never asked again.

**Test.** [`test_isolated_seed_does_not_hide_a_cluster_whose_original_nodes_were_replaced`](../tests/known_bugs/test_membership.py), an expected failure.
