# callers-6: `export balances` cannot finish over a slow link

Status: not reached

**Found by** the tester `callers`, a model acting as a tester. **Promise:** I10, C7.

**How it shows.** The link to the cluster has 2 Mbit/s: `export balances` fails, and blames the replicas.

**Suspected cause,** from reading the code. `scan_replica` (`crates/client/src/scan.rs`) allows a fixed 5 s per page, whatever `--timeout` is, with 6 pages of 16,384 accounts in flight. After a timeout it
restarts the shard at another replica, while the abandoned page still occupies the link. So the computed threshold is about 5 Mbit/s, for any ledger with full pages.

**Test.** [`test_export_of_balances_finishes_over_a_slow_link`](../tests/known_bugs/test_export.py), an expected failure.
