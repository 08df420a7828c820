# scopes-5: A certificate reads the details of a capture's hidden leg

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** A certificate that could read only a capture's fee got the capture's payee and amount, its `release_remainder`, and the hold's times, through the Rust client.

**Cause.** `filter_record` removed legs, but kept the request and the parent's state.

**Fix.** [tenants-3](bug-tenants-3-settlement-request-reveals-hidden-legs.md) cleared the accounts and amounts, and an export selects by account only after the filter. The filter now also clears `release_remainder` and the hold's times.

**Cost.** None.

**Test.** `reader_of_a_fee_gets_no_detail_of_the_captured_hold`.
