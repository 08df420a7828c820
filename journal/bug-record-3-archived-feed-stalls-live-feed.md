# record-3: In an archive outage, four feed requests for archived blocks stall a gateway's live feed

Status: fixed

**Found by** the tester `record`, a model acting as a tester. **Promise:** A6.

**How it shows.** Four feed requests need archived blocks during an archive outage: the gateway's live feed stalls.

**Cause.** `FeedCache` (`crates/client/src/feed_cache.rs`) has `MAX_RUNNING_FETCH_COUNT` = 4 permits for all fetches of a client, and so of a gateway. The task of
`spawn_fetch` holds its permit while `fetch_range` retries the archive, until the client's timeout, and also after its reader has disconnected.
Fetches of local blocks wait in `acquire_fetch_permit`. Four lagging consumers that retry would keep the live feed stalled for the whole outage.

**Fix.** A fetch first uses queries that end as soon as a node reports that it needs the archive. It then releases its permit, and repeats under one of
four separate permits. The gateway's page budget had the same mistake: a request reserved up to 23 MB of 128 MiB before it waited. It now loads the page's
blocks into the cache first (`prefetch_feed_page`).

**Tests.** `feed_pages_of_archived_blocks_do_not_block_local_ones` and `test_feed_of_archived_blocks_does_not_stall_the_live_feed`.

**Runs.** `reproduce`, once each: the live feed took up to 7.4 s on 0.3.0, and 0.03 s now.

**Cost.** A node runs the query for an archived feed page twice. A gateway decodes a page's blocks twice, and needs a second barrier at the end of the feed. Not measured.

**Without the fix.** The client's test times out if archived fetches use the permits of local ones.
