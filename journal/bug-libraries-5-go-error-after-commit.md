# libraries-5: Go's `Submit` returns an error for a committed payment

Status: fixed

**Found by** the tester `libraries`, a model, in 0.5.0.

**How it showed.** Behind HAProxy with HTTP/2, a payment committed, its reply was lost, and the token was revoked. `Submit` returned `Invalid` and 401.

**Cause.** HAProxy resets the stream with REFUSED_STREAM although it has forwarded the request. `net/http` then resends any request that has `GetBody`, within one `RoundTrip`, so the library never saw the first attempt.

**Fix.** Requests have no `GetBody`, so only the library resends.

**Tests.** `test_attempt_that_haproxy_forwards_and_then_refuses_may_have_applied` in the conformance suite, with a real HAProxy. The other libraries passed it before.

**Cost.** A request that meets a GOAWAY is resent after the library's backoff of up to 50 ms, and counts as possibly delivered.
