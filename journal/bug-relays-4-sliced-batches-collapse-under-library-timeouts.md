# relays-4: Above the pace of multi-leg batches, a library got almost no outcomes

Status: fixed

**Found by** the tester `relays` of 0.6.0, a model.

**How it showed.** The Go library offered 20,000 transfers of 16 legs per second, 1.6 times the gateway's pace. In the worst 10 s, 500 per second were confirmed. Half of all ended `unknown`, most of them paid.

**Cause.** Such batches waited for up to 30 s for their token's turn, but a library abandons an attempt after 5 s. So each got its turn as its caller left.

**Fix.** A batch that waits for 2 s gets 429. The tester's script then confirmed 11,500 to 13,600 per second throughout. The excess still ends `unknown` after 30 s, but is not paid. A caller that sends such batches concurrently must now resend after a 429.

By reading, a single batch that takes longer than an attempt still starts again at its first slice. Pages also wait for up to 10 s.

**Test.** `batch_that_waits_for_another_is_rejected_before_its_caller_leaves`.
