# portals-5: `export payments` fills a slow link with copies of its pages

Status: fixed

**Found by** the tester `portals`, a model acting as a tester. **Promises:** I11, C7.

**How it showed.** `export payments --follow` used 6.5 of its link's 10 Mbit/s. After an interruption of 5 s it never caught up: the lag
was 77 to 134 s after 210 s. A plain export exited with no row at 5 Mbit/s, and received 1.5 to 2.3 times its bytes at 20 to 50 Mbit/s.

**Cause.** Pages wait behind each other on a connection, and so do the answers to probes. The client took that delay for a loss in three ways:
the attempt timeout of 3 s, a probe that made the node `Unreachable`, and the call's deadline, after which the feed requested the page again.
Each copy delayed the next pages further.

**Fix.** A connection reports a frame that has been arriving for 20 ms, instead of 1 s. During such a transfer, a query to that node is not
resent for the first two reasons, and a page of the feed does not expire (`Health::may_deliver_response`). That ends after 2 s without such a report,
after 20 s without a whole frame, or when the node answers a probe that was sent after the attempt timeout.
The indexer's and the gateway's feeds use the same code. Reads of accounts and lookups still move to a healthier replica at once. Batches are unchanged.
The pages of `export balances` go to one node, and were never resent.

**Tests.** In `crates/client/tests/client/slow_links.rs`: `page_is_neither_resent_nor_expired_during_a_slow_transfer`, which fails without the fix, and two tests of the
failover. With the tester's scripts, the lag is 0 s at 30 s after the interruption, and an export of 75 MB receives 75 MB at both 20 and 5 Mbit/s.

**Cost.** If a node stops during a slow transfer, its pages fail over after 2 s instead of within 0.5 s. A link that needs over 20 s for one page still gets copies.
Pages also stayed at a node whose link alone was slow, until [stalls-1](bug-stalls-1-export-stays-at-slow-node.md), which has the current figures.
