# rules-6: A batch with five different requests under one settlement key never finishes

Status: fixed

**Found by** a model that tested 0.5.0. The tester `parents` of 0.6.0, also a model, found it again as parents-3, with the same trigger and cause. About 1 in 1,000 of its random batches with few keys hit it.

**How it showed.** One batch has five refunds of a payment with one key, and the first four exceed the payment. The fifth is `unknown` after 30 s, and again in each repetition.

**Cause**, as read. A block executes one request per key. After three skips, the node rejects the batch, and the client resends all of it, so the same four run again.

**Fix.** If a rejected batch has a pending settlement with the ID of an answered one, the client resends only its pending operations. Each attempt then decides four more, until the call's timeout.
Other batches keep their position in the queue, which a new request ID would lose. Letting the node repeat a batch while it makes progress would have kept a batch of 100,000 such requests for as many blocks.

Five or more such requests for a payment that does not exist were still `unknown`, as is every `payment_not_found` after a resend.
So under rules 6, a block also refuses at once each contestant of a key that could not commit by itself, and executes the first of the others. It already did that for different credentials.

**Tests.** `test_batch_with_many_requests_under_one_settlement_key_finishes` and `one_block_refuses_all_requests_under_one_key_for_a_missing_payment`.
`contested_key_is_a_conflict_only_once_it_has_a_record` keeps its assertion for rules 5, and has a new case of an unused key for rules 6.
