# connectors-7: A Rust `IndexClient` stays with a failed indexer after the other one has taken over

Status: not reached

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X9.

**How it shows.** An indexer's store fails, and another indexer takes over: a Rust `IndexClient` stays with the failed one.

**Suspected cause,** from reading the code. `crates/client/src/index.rs`, `send_query`, takes the address from the cached configuration. It refreshes that only after a transport error, and returns early for
`IndexRejection::Store`. With an explicit `min_block` the call sends nothing to a node, so no frame announces the new configuration.

**Test.** [`test_rust_index_client_follows_a_failover`](../tests/known_bugs/test_index.py), an expected failure.
