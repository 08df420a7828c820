# scopes-7: Feed pages of a token with read ranges bypass the memory budget

Status: fixed

**Found by** the tester `scopes` of 0.5.0, which is a model.

**How it showed.** 2,000 concurrent requests for 10,000 operations each made the node abort at a limit of 3 GiB.

**Cause.** Each scan released its reservation but kept its rows, and the page was reserved afterwards. The semaphore is FIFO, so all requests built their pages first.

**Fix.** A request keeps the reservation of its scan from its first row until the reply is sent, and shrinks it to the rows that it has found. Without a row, it releases it between scans.

**What remains.** A gateway runs at most four scans at a time. Each read decodes whole blocks, so shorter scans would repeat that work.

**Test.** `test_concurrent_scoped_feed_pages_stay_within_the_budget`.
