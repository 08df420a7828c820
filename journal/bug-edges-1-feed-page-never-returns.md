# edges-1: `GET /v1/feed` never answers if the nodes' distances differ by over two block intervals

Status: fixed

**Found by** the tester `edges`, a model acting as a tester. **Promise:** I14.

**How it showed.** With one node of a row 80 ms further away and 20 ms blocks, a page that was not full never arrived. No release has it: the fix of record-3 caused it.

**Cause.** The prefetch stopped once it passed the client's newest block, which each range raised.

**Fix.** It reads that block once, before its loop.

**Tests.** `prefetch_of_a_feed_page_ends_although_one_shard_answers_late`. The script passes.

**Cost.** None.

**Without the fix.** The test's prefetch does not end.
