# libraries-6: During an archive outage, one call fails all calls that a library has merged with it

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** With `local_history_mib`, one caller refunds or looks up an archived payment. In all libraries, the payments in its batch are `unknown`, although they commit, and the lookups in its batch fail.

**Cause**, as read. The gateway answers a batch only when every row has a result, and a lookup fails as a whole. The libraries resend the same merged request.

**Proposed fix**, not tried. Let a request carry a deadline, at which the gateway returns the results so far. That needs a new field: a lookup's reply cannot say that one ID is unreadable, and `missing` would be a wrong answer. The gateway's own merged lookups are already split by caller. The libraries could also bisect after 410, which a lookup of a lost ID now gets at once.

**Test.** The expected failure `test_archived_lookup_does_not_fail_the_calls_that_a_library_merges_with_it`. It covers the lookups of `AsyncClient`.
