# clients-11: The feed reports a block that does not exist yet, and Python reads are then older than `newest_block`

Status: fixed

**Found by** the tester `clients`, a model acting as a tester. **Promise:** R4.

**How it showed.** With the ledger at block 3, `read_feed(from_block=13)` reported block 12, and the next read was at block 3.

**Cause.** The gateway reported the block before the page's position, which stays at the caller's `from_block` until that block exists.

**Fix.** The reported block is at most the newest one that the gateway has seen, which an empty page has just refreshed. The cursor is unchanged, so nothing is skipped or repeated.

**Test.** `page_from_a_future_block_reports_an_existing_block`, for `from_block` and for the cursor of such a page. The script fails on be566a7 and passes now.

**Cost.** None.

**Without the fix.** The test fails on be566a7.
