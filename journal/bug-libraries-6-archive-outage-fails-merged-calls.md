# libraries-6: During an archive outage, one call fails all calls that a library has merged with it

Status: partly fixed

**Found by** a model that tested 0.5.0.

**How it showed.** With `local_history_mib`, one caller refunded or looked up an archived payment. In all libraries, the payments in its batch were `unknown`, although they committed, and the lookups in its batch failed.

**Cause.** The gateway answered a batch only when every row had a result, and a lookup failed as a whole. It did not know when its caller would leave. The libraries resent the same merged request, and Go and Python returned no call before the last of its batch.

**Fix.** The libraries send 80% of their attempt's time as `Prefer: wait`. They return each answered call at once, and retry the rest.

- A batch then gets the results so far, with `unknown` for the others. Its handler continues as an abandoned one, so the pending operations keep their permits.
- A lookup that has failed with `BlocksLost` becomes one call per ID, because a node answers a query only as a whole. Their memory is reserved first. The reply lists the rest as `unanswered`. So a lost ID also fails alone, with 410, in its retry.
- Without any result, the gateway waits as before. Otherwise a gateway that is cut off from the cluster would answer 200 forever, and no library would fail over.

Not tried: bisection in the libraries after a timeout. For 5,000 calls it needs 13 attempts of 5 s, and a call has 30 s.

**Cost.** The other payments of such a batch take 4 s. A gateway that reaches only some shards is left one attempt later. Go allocates a channel per call. The CPU time of these changes was not measured. Libraries of 0.5.0 send no header, and keep the bug.

**Open.** During an outage, merged lookups still fail together. The first fix also split a lookup that took over 1 s. That caused a worse bug, [waits-2](bug-waits-2-split-lookup-multiplies-archive-reads.md), and was undone.

**Tests.** `test_archived_lookup_does_not_fail_the_calls_that_a_library_merges_with_it` is the expected failure. The fixed parts have `test_archived_refund_does_not_fail_other_payments`, `test_lookup_that_includes_a_lost_payment_is_answered`, and `test_only_the_unanswered_part_of_a_request_is_retried` for every library. In one rerun of the reproduction with the first fix, all four libraries got 200 of 200 payments.
