# clients-4: A paused node executes an abandoned `RevokeToken` later

Status: fixed

**Found by** the tester `clients`, a model acting as a tester.

**How it showed.** A `RevokeToken` failed over from a paused node, and the name was used for a new token. The node resumed, executed its
copy, and revoked the new token.

**Cause.** Commands were taken for idempotent, but only an immediate repetition is. A late copy of `SetIndexer`, of `DeclareNodeLost`, or of a
rejected `CreateToken`, `AddNode` or `RemoveNode` has the same problem.

**Fix.**

- A client sends the configuration version that it knows (`Request::AdministerAt`). The leader refuses the command if its subject (the token's name, the
  nodes, the node's registration or the indexer) has changed since (`sequencer/src/command_fence.rs`). A client that still waits renews the version and
  sends it again, unless the token that it was to revoke is gone.
- For 1 s after a pause of over 1 s, a node rejects commands. That covers what has no version check: clients of 0.3.0, and a loss declaration without a leader.

**Not built.** Command IDs need a table in the replicated state, and do not stop a command that timed out from applying after the operator has
repeated it under a new ID. Comparing the whole configuration's version would make concurrent commands and replica moves starve each other.

**Tests.** In `simulator/tests/scenarios/authority.rs`: `copy_of_a_command_has_no_effect_after_a_later_change_also_under_a_new_leader`, with `RevokeToken`, `SetIndexer` and
`DeclareNodeLost`, and `resumed_node_drops_an_abandoned_command_without_a_version`. Each fails without its part of the fix.
`command_of_a_client_with_an_old_configuration_applies` covers the client's renewal.

**Scripts.** `reproduce` fails with the nodes and the client of 0.3.0. It passes with the new nodes and either client. With the new client it also passes on the old nodes,
because that client leaves the paused node before it sends the command. So the old client's run is the strict one.

**Cost.** A new request, response and peer message. `RevokeToken`, and a command from an outdated client, first read the current configuration. The version check
needs an upgraded client and rules version 4. Within one call, a `SetIndexer` or `DeclareNodeLost` whose answer was lost can be sent again after another client's change.
