# scopes-9: Feed requests with read ranges delay other tokens by seconds

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** A tenant without payments reads the feed of 2M payments from its start, in 32 loops. Another token's payments through that one-worker node take over 1 s on average, and up to 7 s.

**Cause**, as read. `read_scoped_page` decodes and filters whole blocks on the HTTP thread, and rarely yields. Nothing bounds a token's share of that thread.

**Fix.** That of [frames-4](bug-frames-4-feed-pages-block-a-gateway-thread.md). A token's share holds three scans, and each yields after 10,000 operations. The other token's reads take 0.02 s in the test.

**Test.** `test_feed_scans_of_a_token_with_read_ranges_do_not_delay_another_token`.
