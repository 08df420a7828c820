# libraries-10: Python's `refund_payment` raises for a refund that has committed

Status: fixed

**Found by** the tester `libraries`, a model, in 0.5.0.

**How it showed.** The reply to a refund was lost, and the retry got a proxy's 302. `refund_payment` raised `ApiError`.

**Cause.** After a possibly delivered attempt, only a list of three statuses became `unknown`.

**Fix.** After such an attempt, everything is `unknown` except a refusal with 422 and the gateway's `invalid_request`.
The new tests showed the same mistake for malformed replies: Python raised for any with a status below 300, Go and TypeScript for a status from 201 to 299, and all took another operation's `invalid` for their own.
Each library now resends after these, and counts the attempt as possibly delivered. Python also checks that a single settlement's commit has the caller's key.

**Tests.** `test_any_rejection_of_a_proxy_after_a_lost_reply_is_unknown` and `test_malformed_success_is_retried_and_may_have_applied` in the conformance suite.

**Cost.** A URL that always answers with a malformed success now takes Python the whole timeout, as it does the other libraries.
