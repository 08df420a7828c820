# connect-6: No library leaves a gateway that answers with only `unknown`

Status: fixed

**Found by** the tester `connect`, a model. **Promise:** the failover of C9.

**How it showed.** A gateway with `--timeout 2s` could not reach some shards. In all four libraries, 7 to 11 of 20 payments were `unknown` after 30 s, beside a healthy gateway.

**Cause.** At its own timeout, the gateway answers 200 with `unknown` in each remaining row. The libraries took every 200 for progress, and resent to the same URL.

**Fix.** A reply without a known result is a failed attempt, so the request continues at the next URL. Other calls move only once that URL has answered, because the cause may be the operation, such as a refund during an outage of the archive.
Lookups need no change: without any answer, the gateway returns an error.

**Cost.** Such a request is resent after the backoff of up to 1 s, instead of after 0.1 s.

**Test.** `test_gateway_that_replies_with_only_unknown_is_bypassed`, for all four libraries. The tester's 40 payments now commit after 3.4 s.
