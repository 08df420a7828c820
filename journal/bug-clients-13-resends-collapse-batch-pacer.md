# clients-13: Resent multi-leg batches stop a token's multi-leg payments at a node's gateway, also after the load ends

Status: fixed

**Found by** the tester `clients`, a model acting as a tester. **Promise:** F17, H10, C9.

**How it shows.** Callers time out and resend many multi-leg batches: that gateway stops the token's multi-leg payments, also after the load ends.

**Cause.** `BatchPacer::wait_for_rate` in `crates/gateway/src/pacer.rs` adds a batch's time to `drain_time` and then sleeps. A request whose connection closes is dropped
before it submits, but its reservation stays. Once the backlog exceeds the callers' timeout, every attempt adds to it and submits nothing. There is no bound, and no 429.

**Fix.** A slice counts against the rate only when it is submitted, and a batch whose connection closes before its start leaves the queue. A started
batch of several slices runs to its end. In arrival order, a backlog above the callers' timeout would still serve each batch just before its caller leaves, so the queue
serves its oldest and its newest batch alternately (`AlternatingLock`). A 429 was not chosen, because callers that wait succeed without one.

**Tests.** `cancelled_batches_submit_nothing_and_use_none_of_the_rate`, `lock_alternates_and_skips_cancelled_waiters` and `test_resent_multi_leg_batches_do_not_block_later_payments`.

**Runs.** `reproduce`, once each: 176 of 400 batches committed on 0.3.0, and a later payment took 18.9 s. Now all commit within 15 s, and that payment takes 0.2 s.

**Cost.** Under a sustained backlog, a batch can wait twice as long as in arrival order.

**Without the fix.** The first test fails if a waiting slice counts against the rate.
