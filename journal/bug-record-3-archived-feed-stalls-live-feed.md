# record-3: In an archive outage, four feed requests for archived blocks stall a gateway's live feed

Status: not reached

**Found by** the tester `record`, a model acting as a tester. **Promise:** A6.

**How it shows.** Four feed requests need archived blocks during an archive outage: the gateway's live feed stalls.

**Suspected cause,** from reading the code. `FeedCache` (`crates/client/src/feed_cache.rs`) has `MAX_RUNNING_FETCH_COUNT` = 4 permits for all fetches of a client, and so of a gateway. The task of
`spawn_fetch` holds its permit while `fetch_range` retries the archive, until the client's timeout, and also after its reader has disconnected.
Fetches of local blocks wait in `acquire_fetch_permit`. Four lagging consumers that retry would keep the live feed stalled for the whole outage.

**Test.** [`test_feed_of_archived_blocks_does_not_stall_the_live_feed`](../tests/known_bugs/test_gateway.py), an expected failure.
