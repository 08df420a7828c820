# stress-1: One node's restart stops the commits of the two healthy nodes

Status: not reached

**Found by** the tester `stress`, a model acting as a tester. **Promise:** F1, F2, F17.

**How it shows.** A node restarts under load, on links with limited bandwidth: its catch-up stops the commits of the healthy nodes.

**Suspected cause,** from reading the code.

1. `SiblingRequests::create_transfer_work` (`crates/node/src/replica/sibling_requests.rs`) throttles snapshot chunks, but not blocks. The restarted node keeps `catch_up_bytes` (8 MiB) requested.
2. The answers share the sibling's egress with its entries. With one worker, they also share one FIFO queue with the Raft messages to that peer (`crates/server/src/peers/mod.rs`, `send_frame`).
3. `CatchUp::request_blocks` (`crates/node/src/replica/catch_up.rs`) asks the other sibling after a fixed 1 s, or 250 ms, without a backoff. The first answer is still queued, so both siblings' queues fill with duplicates.
4. Entries miss `certification_timeout`, so both healthy nodes reject batches (`crates/node/src/replica/service.rs`, `get_lag_state`). The loop of stress-5 then sustains the congestion.

**Test.** [`test_restart_on_limited_links_keeps_the_commit_rate`](../tests/known_bugs/test_overload.py), an expected failure.
