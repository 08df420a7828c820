# operator-1: `node declare-lost` never reaches a cluster whose original nodes were replaced, so the ledger stays halted

Status: fixed

**Found by** the tester `operator`, a model acting as a tester. **Promise:** F10.

**How it shows.** All original nodes were replaced, and the sequencer then loses its quorum: `node declare-lost` does not reach the cluster, which stays halted.

**Cause.** `Client::administer` (`crates/client/src/client/administration.rs`) calls `ClientCore::send_request`
(`crates/client/src/core/mod.rs`), which addresses a request "to any node" as `Target::Shard(self.default_shard)`.
`Router::refresh_routes` and `Router::find_alternative` (`core/router.rs`) choose only among that shard's replicas.

During a recovery, a seed answers `GetConfig` with the `genesis` of its node file. `add_node`
(`crates/cli/src/commands/node/mod.rs`) writes that file before any replica has moved, so its placements name only nodes 1 to 3.
The command is therefore sent only to removed nodes. `Discovery` does not help, because no node has a newer configuration
before it is registered. `status` works because it uses `Target::Node` for every listed node.

**Fix.** A request that any node can answer goes to the next reachable node of the configuration whenever its shard's replica has failed (`Dispatcher::queue_task`). `query_seeds` prefers a seed that serves, and otherwise takes the newest configuration of all seeds, so `status` lists the nodes of the newest node file.

**Tests.** `request_for_any_node_reaches_a_node_that_no_known_placement_names`. The script fails on be566a7 and passes now.

**Cost.** While no seed serves and one is down, a connection takes up to 0.5 s longer.

**Without the fix.** The test's request times out.
