# rules-6: A batch with five different requests under one settlement key never finishes

Status: open

**Found by** a model that tested 0.5.0. The tester `parents` of 0.6.0, also a model, found it again as parents-3, with the same trigger and cause. About 1 in 1,000 of its random batches with few keys hit it.

**How it shows.** One batch has five refunds of a payment with one key, and the first four exceed the payment. The fifth is `unknown` after 30 s, and again in each repetition.

**Cause**, as read. A block executes one request per key. After three skips, the node rejects the batch, and the client resends all of it, so the same four run again.

**Proposed fix**, not tried. Resend only the pending operations. Alternatively, apply `select_permitted_requests` to the requests of one actor too, which refuses all excessive ones in one block.

**Test.** The expected failure `test_batch_with_many_requests_under_one_settlement_key_finishes`.
