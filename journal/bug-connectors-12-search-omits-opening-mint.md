# connectors-12: The index lacks the reference that the feed shows on an opening balance

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X6.

**How it showed.** An account is imported with an opening balance and a reference: the feed shows the reference, but a search does not find it.

**Cause.** `crates/indexer/src/batch.rs`, `get_caller_data`, returns 0 for `Body::OpenAccount`. `PaymentResponse::set_creation` in
`crates/schema/src/response/payment.rs` writes the account's reference into the payment's field.

**Fix.** An opening balance has its account's reference, in its entry and in the search. Other rows keep their positions. An older store is rewritten once from the first such block.

**Test.** [`test_index_has_the_reference_of_an_opening_balance`](../tests/system/test_index.py).

**Scripts.** The script fails on be566a7, and passes with the fix (one run each).

**Without the fix.** The test shows the bug on be566a7.
