# libraries-7: `resend_unknown` reports a refusal for a refund that then commits

Status: fixed

**Found by** the tester `libraries`, a model, in 0.5.0.

**How it showed.** A paused node had the first attempt of a refund whose payment was still on its way. `resend_unknown` replaced `Unknown` with `PaymentNotFound`. The payment committed, the node resumed, and so did the refund.

**Cause.** `resend_unknown` started a call with an empty attempt history, and copied its results.

**Fix.** `PaymentNotFound` leaves the result `Unknown`, with the cause `ParentNotFoundAfterRetry`. So does `Forbidden`, which a resend through a client with another scope can get. `import` resends through the same function.

**Tests.** `api::resend_keeps_unknown_if_an_earlier_attempt_may_get_another_result` in the client's tests. The conformance suite already had the case for the other libraries.

**Cost.** A loop over `resend_unknown` does not end until the parent has an outcome. Cancelling the parent gives it one.
