# scopes-12: A cancel of `ledger:UUID` reports a committed payment as cancelled

Status: fixed

**Found by** the tester `scopes`, a model, in 0.5.0.

**How it showed.** A merchant with a namespace looked up a payment of `global` as `ledger:UUID`, got 404, and cancelled it. The answer was `cancelled`, although the payment had committed.

**Cause.** Only settlements knew the prefix. Lookups and cancels hashed the whole text into an own ID.

**Fix.** Lookups resolve the prefix. In a namespace, routes, batches and commands reject it as the ID of any operation, a cancel included. The status is 403, because 400 and `invalid` state that the ID is unused.

**Rejected.** If the text stayed valid as an own ID, a caller that derives a payout's ID from an incoming payment would look up its payout, and get the incoming payment.

**Left.** The import, and a cancel in `global`, until [senders-2](bug-senders-2-import-accepts-ledger-wide-id.md).

**Tests.** `test_ledger_wide_id_is_found_but_neither_cancelled_nor_reused` in the conformance suite, and `scopes::lookups_and_cancels_do_not_confuse_own_and_ledger_wide_ids` in the `cluster` test.

**Cost.** An own operation that 0.5.0 stored under such a text is now found and repeated only under the text's UUID, which the error names.
