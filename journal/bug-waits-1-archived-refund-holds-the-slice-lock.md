# waits-1: One archived refund blocks a token's batches with many legs

Status: partly fixed

**Found by** the tester `waits`, a model, in fd292b3b.

**How it showed.** During an archive outage, a batch had one refund of an archived payment and 15,000 transfers of 16 legs. 1,890 of them ended `unknown`, and so did all 1,200 of another client with that token.

**Cause.** After its partial reply, the handler held the token's `slice_lock` until the refund's timeout. The library's retries took the locks of the other gateways.

**Fix.** An abandoned handler releases the lock once at most 1,092 operations of its slice are pending. With 16 legs each, those fit a batch that needs no lock.
A release at the first result, as the report proposed, would let a token with a short `wait` overlap whole slices. In the tester's script, all 15,000 transfers now committed, and the other 1,200 in 0.2 s.

**Open.** The lock stays while the caller waits, which without `Prefer: wait` is the gateway's timeout. It also stays while more operations are pending.

**Cost.** An abandoned handler counts its slice's pending results at each poll. That was not measured.

**Test.** The second half of `test_archived_refund_does_not_fail_other_payments`, whose second batch got 429 without the fix.

**Expected failure.** `test_caller_that_waits_for_an_archived_refund_does_not_block_other_sliced_batches`: the second batch gets 429 while the first caller waits.
