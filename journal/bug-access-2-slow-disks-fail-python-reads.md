# access-2: With slow disks, Python reads fail while the ledger commits

Status: fixed

**Found by** the tester `access`, a model acting as a tester. **Promises:** C9, R2.

**How it showed.** With fsyncs of 500 ms, `get_account` raised `UnavailableError` after 30 s. On 0.3.0 it returned.

**Cause.** Once a fetch of the tokens takes 1 s, each copy has expired on arrival. So the second check of [operator-2](bug-operator-2-revoked-token-reads-later-payments.md) waited for another whole fetch, and each
attempt exceeded Python's 5 s. The check after a request's body did the same.

**Fix.** After a slow fetch, the second check reads the configuration from a node without a barrier, at most once per second for all requests. That configuration is at least as new as that of any node whose answer
the client has received by then.

**Test.** `second_check_needs_only_a_config_read_after_a_slow_fetch`, which fails without the fix. It tests the decision; only the script measures the latency.

**Scripts.** `reproduce` fails in 4 of 5 runs before the fix (9 of 30 reads), and passes in 7 of 7 with it. Reads took 2.7 to 18 s, and 2.2 to 13 s on 0.3.0.

**Cost.** A node's barrier ([operator-7](bug-operator-7-partitioned-node-serves-revoked-certificate.md)) still makes a slow cluster slower than on 0.3.0. Trusting one node was a bug, [feeds-5](bug-feeds-5-partitioned-node-renews-token-lease.md).
