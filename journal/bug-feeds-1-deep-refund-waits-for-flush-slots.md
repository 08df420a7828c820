# feeds-1: At a busy gateway, the refund of a deep capture times out

Status: fixed

**Found by** the tester `feeds`, a model. **Promise:** S3. It remained after the fix of limits-7.

**How it showed.** A gateway had steady payments, and blocks of 300 ms. The refund of the 100th capture of a chain took 6.5 s. So a Python client got `unknown` on every repeat, although the refund had committed.

**Cause.** A busy client sends its lookups in flush slots, and each ancestor is known only from its child. So each waited for a slot.

**Fix.** An ancestor is read with a query that is sent at once, as the barrier before it was in 0.3.0.

**Tests.** `test_refund_of_a_deep_capture_does_not_wait_for_flush_slots` gives `unknown` after 30 s without the fix. It depends on timing, so it cannot fail CI. In the tester's script, the refund now takes 0.2 s.

**Cost.** One more frame per ancestor at a busy gateway, and these lookups are not batched.
