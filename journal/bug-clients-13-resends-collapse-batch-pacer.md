# clients-13: Resent multi-leg batches stop a token's multi-leg payments at a node's gateway, also after the load ends

Status: not reached

**Found by** the tester `clients`, a model acting as a tester. **Promise:** F17, H10, C9.

**How it shows.** Callers time out and resend many multi-leg batches: that gateway stops the token's multi-leg payments, also after the load ends.

**Suspected cause,** from reading the code. `BatchPacer::wait_for_rate` in `crates/gateway/src/pacer.rs` adds a batch's time to `drain_time` and then sleeps. A request whose connection closes is dropped
before it submits, but its reservation stays. Once the backlog exceeds the callers' timeout, every attempt adds to it and submits nothing. There is no bound, and no 429.

**Test.** [`test_resent_multi_leg_batches_do_not_block_later_payments`](../tests/known_bugs/test_gateway.py), an expected failure.
