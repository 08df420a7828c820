# callers-6: `export balances` cannot finish over a slow link

Status: fixed

**Found by** the tester `callers`, a model acting as a tester. **Promise:** I10, C7.

**How it shows.** The link to the cluster has 2 Mbit/s: `export balances` fails, and blames the replicas.

**Cause.** `scan_replica` (`crates/client/src/scan.rs`) allows a fixed 5 s per page, whatever `--timeout` is, with 6 pages of 16,384 accounts in flight. After a timeout it
restarts the shard at another replica, while the abandoned page still occupies the link. So the computed threshold is about 5 Mbit/s, for any ledger with full pages.

**Fix.** A page has the client's timeout. A second cause was that the client replaced a connection after 3 s without a whole frame. It now keeps one on which bytes arrive, which also covers the feed's large pages.

**Tests.** `connection_stays_open_only_while_a_frame_arrives`, and the former expected failure `test_export_of_balances_finishes_over_a_slow_link`.

**Cost.** A replica that answers probes but no page delays the scan by the client's timeout instead of 5 s.

**Without the fix.** The client's test fails if arriving bytes do not keep the connection.
