# frames-4: Small feed pages are never shed, and delay other tokens by seconds

Status: open

**Found by** a model that tested the new HTTP/2 server.

**How it shows.** A token without ranges keeps 5,000 pages with `limit=1` open, in a block of 100,000 payments. None gets 429, and another token's payment takes 8 s. 0.5.0 shows it too.

**Cause**, as read. `admit_request` sheds only `RouteKind::Read`. Each page decodes a shard's whole block twice, on the connection's thread.

**Proposed fix**, not tried. Shed pages too, bound a token's concurrent pages, and cache decoded blocks.

**Test.** The expected failure `test_small_feed_pages_do_not_delay_another_token`. It measures balance reads, which wait for no block.
