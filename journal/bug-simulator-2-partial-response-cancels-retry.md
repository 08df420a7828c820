# simulator-2: A response to a rejected batch cancels its retry

Status: fixed

**Found by** a sweep of simulator seeds, which the lead developer, a model, ran. **Promise:** F4.

**How it showed.** In seed 32287, one of 30,000, an operation had no outcome at the end of the run. That cluster had one node and long blocks. Nothing was lost or repeated.

**Cause.** A node rejected a batch as `Unavailable`, and then sent the outcomes of some of its operations. The Rust client took those for a sign that the node still had the batch.
It took the batch out of its queue, and waited for the attempt's timeout.

**Fix.** A task records its latest rejected attempt. The client keeps the outcomes of such an attempt, but does not wait for more.

**Tests.** `partial_response_to_a_rejected_attempt_does_not_cancel_its_retry` has a latency of 1,627 ms without the fix, against a limit of 1,000. The seed passes with it.
A first version faulted only one node, and passed without the fix, because a healthier replica causes a resend by itself.

**Cost.** None.
