# losses-6: A node that missed `node add` calls the new node's certificate revoked

Status: fixed

**Found by** the tester `losses`, a model acting as a tester.

**How it showed.** The gateway of a new node got `the client certificate is revoked` from a node that was cut off, and did not fail over.

**Cause.** A node took every node that its configuration lacked for a removed one. So did the indexer.

**Fix.** A node answers `Revoked` only for a node that it knows as removed, and otherwise `Unavailable`, on which clients fail over. The indexer
reads the current configuration before it rejects a node.

**Test.** `node_does_not_call_the_certificate_of_an_unknown_node_revoked` in `simulator/tests/scenarios/authority.rs`, which fails without the fix.

**Scripts.** `reproduce` fails on 0.3.0, and passes now.

**Cost.** None.
