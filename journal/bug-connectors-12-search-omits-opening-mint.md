# connectors-12: The index lacks the reference that the feed shows on an opening balance

Status: not reached

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X6.

**How it shows.** An account is imported with an opening balance and a reference: the feed shows the reference, but a search does not find it.

**Suspected cause,** from reading the code. `crates/indexer/src/batch.rs`, `get_caller_data`, returns 0 for `Body::OpenAccount`. `PaymentResponse::set_creation` in
`crates/schema/src/response/payment.rs` writes the account's reference into the payment's field.

**Test.** [`test_index_has_the_reference_of_an_opening_balance`](../tests/known_bugs/test_index.py), an expected failure.
