# rules-6: A batch with five different requests under one settlement key never finishes

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** One batch has five refunds of a payment with one key, and the first four exceed the payment. The fifth is `unknown` after 30 s, and again in each repetition.

**Cause**, as read. A block executes one request per key. After three skips, the node rejects the batch, and the client resends all of it, so the same four run again.

**Proposed fix**, not tried. Resend only the pending operations.

**Test.** The expected failure `test_batch_with_many_requests_under_one_settlement_key_finishes`.
