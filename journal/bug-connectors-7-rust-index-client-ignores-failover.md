# connectors-7: A Rust `IndexClient` stays with a failed indexer after the other one has taken over

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X9.

**How it showed.** An indexer's store fails, and another indexer takes over: a Rust `IndexClient` stays with the failed one.

**Cause.** `crates/client/src/index.rs`, `send_query`, takes the address from the cached configuration. It refreshes that only after a transport error, and returns early for
`IndexRejection::Store`. With an explicit `min_block` the call sends nothing to a node, so no frame announces the new configuration.

**Fix.** After any failure, the client refreshes the configuration, and retries once if the address has changed.

**Test.** [`test_rust_index_client_follows_a_failover`](../tests/system/test_index.py).

**Scripts.** The script was not rerun.

**Without the fix.** The test shows the bug if the client neither refreshes, polls nor pings. It depends on timing, so it cannot fail CI.
