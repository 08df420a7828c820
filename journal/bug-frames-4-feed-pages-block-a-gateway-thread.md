# frames-4: Small feed pages are never shed, and delay other tokens by seconds

Status: fixed

**Found by** a model that tested the new HTTP/2 server.

**How it showed.** A token without ranges keeps 5,000 pages with `limit=1` open, in a block of 100,000 payments. None gets 429, and another token's payment takes 8 s. 0.5.0 shows it too.

**Cause**, as read. `admit_request` sheds only `RouteKind::Read`. Each page decodes a shard's whole block twice, on the connection's thread.

**Fix.** The client's cache keeps decoded blocks. A token's pages wait for its own share of the pages' memory, and yield once they have it, so that share bounds the work of a turn.
A page of over 32 rows is encoded on a blocking thread, one per core. The pages of the index and the lists of settlements get the same. Pages also count for [load shedding](load-shedding.md).

With only that, the other token's reads still took 0.36 s in the test. They took 0.026 s once a page no longer asked a node for the configuration, and a connection started at most 256 requests per turn. Those two were measured together.

**Cost.** The cache's 64 MiB hold about half as many operations.

**Test.** `test_small_feed_pages_do_not_delay_another_token`, and `backlog_of_one_token_does_not_delay_the_page_of_another`.
