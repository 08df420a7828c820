# relays-3: One token's `GET /v1/assets` delayed every payment by seconds

Status: fixed

**Found by** the tester `relays` of 0.6.0, a model.

**How it showed.** In a ledger with 1,000 tokens, a reader kept 1,000 such requests in flight. Another token's p99 was 8.7 s, and 3.8 s at a node's port.

**Cause.** Each `Client::get_current_config` made a node encode the whole configuration, and the gateway decode it. The audit log, statements without an indexer and old settlements call it too.

**Fix.** Concurrent calls share the next read that starts after them. It fetches the configuration only if a frame has announced a newer version, since the client ignores any other. A call that arrives during a read now takes up to two.

**Test.** The tests of `SharedRead`.
