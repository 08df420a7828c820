# leads-5: A fixed 5 s token check fails every HTTP payment while the ledger commits

Status: partly fixed

**Found by** the tester `leads`, a model acting as a tester.

**How it showed.** With fsyncs of 1.5 s on one of two remaining nodes, commands committed in 5 to 10 s, and every HTTP payment got 503 after 5 s.

**Cause.** A request waited 5 s for the tokens, whatever the gateway's timeout was, and a renewal 0.5 s. Each then dropped its fetch.

**Fix.** A request waits for the client's timeout. A fetch is a task of its own, and always finishes. Dropping a fetch was also what left a
slow node, so the client now moves requests for the current block, the status and the configuration to a healthier node, as it does reads.

**Test.** `payment_outlasts_a_token_check_of_six_seconds`, which gets 503 from 0.3.0.

**Scripts.** `reproduce` fails on 0.3.0. It passes now, in two of two runs, but its criterion is weak: three HTTP payments committed in 17 to 22 s, and one got no answer within 60 s.
In one later run, without a further change to the token check, all three HTTP payments committed in 16 to 21 s, and `mint` in 7 to 9 s. The expected failure below passed once too.

**What remains.** With commits this slow, nodes accept batches only intermittently, and the gateway sends only for up to 1 s after each fetch
([clients-12](bug-clients-12-revoked-token-pays-minutes-later.md)). A node also holds each batch for a barrier ([operator-7](bug-operator-7-partitioned-node-serves-revoked-certificate.md)), so `mint`
took 7 to 30 s instead of 4 to 10. A barrier that needs no disk write would remove both delays. `test_http_payments_commit_while_the_ledger_is_slow` shows it, as an expected failure that depends on timing.

**Cost.** Without a quorum, 503 comes after the timeout (30 s by default) instead of 5 s. `/readyz` still fails within 2 s.
