# known-24: One token's bulk batches delay other tokens

Status: not reached

**Found in** [gateway.md](gateway.md). **Promise:** H10.

**How it shows.** One token sends bulk batches, above all through a separate gateway: other tokens' payments take seconds.

**Suspected cause,** from reading the code. Empty blocks keep the admission limit high, so a whole batch enters one block. A separate gateway does not know the cluster's cores, and does not pace.

**Test.** [`test_bulk_batches_do_not_delay_another_token_at_a_separate_gateway`](../tests/known_bugs/test_gateway.py), an expected failure.
