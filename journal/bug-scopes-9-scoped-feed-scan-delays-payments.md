# scopes-9: Feed requests with read ranges delay other tokens by seconds

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A tenant without payments reads the feed of 2M payments from its start, in 32 loops. Another token's payments through that one-worker node take over 1 s on average, and up to 7 s.

**Cause**, as read. `read_scoped_page` decodes and filters whole blocks on the HTTP thread, and rarely yields. Nothing bounds a token's share of that thread.

**Proposed fix**, not tried. Scan on a blocking thread, under a limit per token.

**Test.** The expected failure `test_feed_scans_of_a_token_with_read_ranges_do_not_delay_another_token`. It measures balance reads, which wait for no block. Its 1,000 streams may also need the fix of [frames-4](bug-frames-4-feed-pages-block-a-gateway-thread.md).
