# rules-6: A batch with five different requests under one settlement key never finishes

Status: partly fixed

**Found by** a model that tested 0.5.0. The tester `parents` of 0.6.0, also a model, found it again as parents-3, with the same trigger and cause. About 1 in 1,000 of its random batches with few keys hit it.

**How it showed.** One batch has five refunds of a payment with one key, and the first four exceed the payment. The fifth is `unknown` after 30 s, and again in each repetition.

**Cause**, as read. A block executes one request per key. After three skips, the node rejects the batch, and the client resends all of it, so the same four run again.

**Fix.** If a rejected batch has a pending settlement with the ID of an answered one, the client resends only its pending operations. Each attempt then decides four more, until the call's timeout.
Other batches keep their position in the queue, which a new request ID would lose. Letting the node repeat a batch while it makes progress would have kept a batch of 100,000 such requests for as many blocks.

**What remains.** Five or more such requests for a payment that does not exist are `unknown`, as is every `payment_not_found` after a resend.

**Test.** `test_batch_with_many_requests_under_one_settlement_key_finishes`.
