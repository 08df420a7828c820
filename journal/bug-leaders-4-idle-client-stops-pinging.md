# leaders-4: An idle client stops pinging once a node has exited

Status: fixed

**Found by** the tester `leaders`, a model. **Promise:** C1.

**How it showed.** Three nodes were replaced in turn beside an idle gateway. It then answered 503 although the cluster committed: in 4 of 7 runs,
and in 6 of 10 if each old node was killed first. So the fix of known-23 was incomplete.

**Cause.** `send_idle_pings` (`crates/client/src/config_refresh.rs`) skipped its ping if the client had sent any frame in the last 3 s. Each iteration
also polls the core, which probes every unreachable node. That probe counted as a frame, so no live node was asked again.

**Fix.** The ping is unconditional. Counting received frames would not do, because a node with a stale configuration answers probes too.
Further drivers get the first driver's configuration after each ping, as before (read, not tested).

**Left.** A client has no address to try if all nodes that it knows and all its seeds go away between two pings, or while it is cut off.

**Tests.** `idle_client_learns_of_added_nodes_while_it_probes_a_stopped_node` fails without the fix. The tester's script passes in 12 of 12 runs, 6 of them
with killed nodes. With an indexer and `export payments --follow` beside the gateway, all three follow in 6 of 6 runs, with removed, killed or paused nodes.
Those two also followed without the fix, in 2 of 2 runs.

**Cost.** A busy client sends up to one more frame every 3 s. The effect on throughput was not measured.
