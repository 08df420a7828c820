# tally-2: A capture that Python reports as `invalid` moves money afterwards

Status: fixed

**Found by** the tester `tally`, a model acting as a tester. **Promises:** S5, L9, C11.

**How it showed.** A capture timed out at a partitioned gateway, and the next gateway answered 404, because the hold had no outcome yet. Once the hold had committed and the partition ended, the first attempt captured it.

**Cause.** Python took the last attempt's rejection for the result of all attempts. And the gateway ran an abandoned settlement to its end, although it had submitted nothing.

**Fix.** After an attempt that may have submitted, a Python write returns `unknown` for 401, 403 or 404. A batch thereby also keeps the results that it got before a revocation.
A gateway starts no submission for a settlement whose connection has closed. That alone would not suffice, because a partition can hide the closing. The docs state the rule for HTTP callers.

**Elsewhere,** from reading the code. The other rejections are final. A remainder never grows, and after 1,000 settlements it can only drop to 0. An attempt that has read an older state gets `id_conflict`, and reads again.
The Rust client, and so the command, ends a call at its first unknown submission.

**Tests.** `test_non_final_rejection_after_an_unanswered_settlement_is_unknown`, `test_revocation_between_attempts_keeps_the_results_of_a_batch` and `abandoned_settlement_submits_nothing` fail without the fix.

**Scripts.** `reproduce` passes with both changes, and with either alone, in one run each. With only Python's, 10 captures were unknown and 10 committed. With the gateway's, none committed.

**Cost.** A wrong token or payment ID that follows a timeout or a 5xx gives `unknown`, with the rejection in its `message`.

**Outside the fix.** A client remembers no earlier call. So `payment_not_found` from a second call does not resolve the first call's `unknown`.
