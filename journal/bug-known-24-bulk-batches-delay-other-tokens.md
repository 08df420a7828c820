# known-24: One token's bulk batches delay other tokens

Status: fixed

**Found in** [gateway.md](gateway.md). **Promise:** H10.

**How it shows.** One token sends bulk batches, above all through a separate gateway: other tokens' payments take seconds.

**Cause.** Empty blocks keep the admission limit high, so a whole batch enters one block. A separate gateway does not know the cluster's cores, and does not pace.

**Fix.** A separate gateway paces too. It assumes one core per node of a row, which is the least that a cluster has.

**Tests.** `separate_gateway_assumes_one_core_per_node_of_a_row` and `test_bulk_batches_do_not_delay_another_token_at_a_separate_gateway`.

**Runs.** The second test, whose bound is 1 s, failed on 0.3.0 in its one run (1.3 s), and passes now in three of three. With batches of 100,000
single-leg payments instead, it passes in two of two.

**Cost.** Through one separate gateway, a token submits at most 250,000 extra legs per second and node of a row, however many cores the nodes have.

**What remains.** Single-leg payments are not paced, and the rate is per token and gateway. So several bulk tokens together can still delay others; that was not measured.

**Without the fix.** The unit test fails if a separate gateway has no rate.
