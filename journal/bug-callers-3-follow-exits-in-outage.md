# callers-3: `export payments --follow` exits if the ledger halts for over 30 s

Status: not reached

**Found by** the tester `callers`, a model acting as a tester. **Promise:** I11, K9.

**How it shows.** The ledger halts for over 30 s: `export payments --follow` exits, so the saved feed cannot replay later payments after a restore.

**Suspected cause,** from reading the code. `fetch_page_until_stall` (`crates/client/src/feed.rs`) returns `Timeout` after the client's timeout without a page. `next_blocks` may be called again, but
`export_payments` (`crates/bulk/src/export.rs`) ends its stream at the first error, whether or not it follows.

**Test.** [`test_followed_export_outlasts_a_halt`](../tests/known_bugs/test_export.py), an expected failure. The tester `tools` found the same bug, as tools-4.
