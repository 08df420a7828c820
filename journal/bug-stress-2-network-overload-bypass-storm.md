# stress-2: With several nodes per row, a network overload causes a storm of resent rounds

Status: not reached

**Found by** the tester `stress`, a model acting as a tester. **Promise:** F17, B13.

**How it shows.** The network is overloaded, with several nodes per row: resent rounds collapse the commit rate.

**Suspected cause,** from reading the code. `Bypass::get_timeout` (`crates/node/src/exchange/bypass.rs`) is at most 270 ms and has no backoff. While a round is queued, `subscribe_to_late_sources` subscribes again at that period,
at up to two providers. `Publisher::handle_subscription` (`crates/node/src/exchange/publisher.rs`) answers each subscription with all retained rounds of up to three blocks.
`mergeledger_bypasses_total` rose by 50 to 140/s. With one worker, Raft messages wait behind those copies, or are dropped with them (`crates/server/src/peers/mod.rs`, `send_frame`).
`AdmissionController::update_limit` ignores the reports of lagging nodes, so the limit does not fall while all nodes lag.

**Test.** [`test_network_overload_with_two_nodes_per_row_causes_no_collapse`](../tests/known_bugs/test_overload.py), an expected failure.
