# parsers-2: One token's large batches caused 429 for another token's payments

Status: fixed

**Found by** the tester `parsers` of 0.6.0, a model. No release had it.

**How it showed.** One token kept 12 batches of 100,000 transfers in flight on a slow cluster. Another, with 3,000 single payments in flight, got 429 for up to 2% of them.

**Cause**, as read. A batch of any size is admitted below the [limit](load-shedding.md), so one batch sustained the queue, and the limit fell to its minimum for all tokens.

**Fix.** No token is rejected below the cost of the largest recently admitted request. That cost decays by 1% per period.

**Cost.** After a batch of 64 MiB, small requests are bounded only by memory for up to half a minute.

**Test.** `large_batches_do_not_limit_a_token_with_less_pending_than_one_of_them`. The tester's script was not run again.
