# libraries-8: Go's `Submit` reports `Invalid` for a payment that the same client is sending

Status: fixed

**Found by** the tester `libraries`, a model, in 0.5.0.

**How it showed.** A context ended during `Submit`, which gave `Unknown`. The repeat with that context gave `Invalid`, which means that the ID is unused. The first call then committed.

**Cause.** Every error came with `Invalid`, a statement on the ID, although an error describes only its own call. That also held for 401, 403 and certificate errors.

**Fix.** A result that comes with an error has an empty status, as the other libraries raise without one.

**Rejected.** With `Unknown` for an ended context, a loop that repeats while the status is `Unknown` would spin forever.

**Tests.** `TestContextThatEndsDuringSubmitGivesUnknown`, and `test_rejected_repeat_of_an_unknown_operation_has_no_status` in the conformance suite, whose Go driver had hidden a status that came with an error.

**Cost.** A program that finds the failed operations of `SubmitBatch` by `Invalid` must also check for the empty status.
