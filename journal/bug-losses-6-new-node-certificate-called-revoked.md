# losses-6: A node that missed `node add` calls the new node's certificate revoked, and its gateway does not fail over

Status: not reached

**Found by** the tester `losses`, a model acting as a tester. **Promise:** F12, C1, H1.

**How it shows.** A node is cut off during `node add`: it calls the new node's certificate revoked, and that node's gateway returns the error.

**Suspected cause,** from reading the code.

- `authenticate_principal` (`crates/node/src/requests.rs`) returns `Revoked` for every node that its configuration lacks,
  although `removed_nodes` distinguishes a removed node from a new one.
- `Dispatcher::handle_rejection` (`crates/client/src/core/dispatcher.rs`) fails the task at one node's `Revoked`.

**Test.** [`test_node_that_missed_node_add_does_not_call_the_certificate_revoked`](../tests/known_bugs/test_gateway.py), an expected failure.
