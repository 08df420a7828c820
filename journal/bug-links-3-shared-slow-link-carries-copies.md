# links-3: A reader of the feed on a slow link still receives copies of pages

Status: not reached

**Found by** the tester `links`, a model. **Promises:** I11, C7. The fix of [stalls-1](bug-stalls-1-export-stays-at-slow-node.md) brought back this part of [portals-5](bug-portals-5-export-resends-pages-on-a-slow-link.md).

**How it shows.** Two followed exports and an indexer start 15 s behind a feed of 0.9 Mbit/s. The times are those to catch up.

| The reader's link | Before that fix | After it |
| --- | --- | --- |
| 1.7 Mbit/s | 30 to 40 s | 60 s |
| 1.5 Mbit/s | 50 to 60 s | 120 to 180 s |
| 1.3 Mbit/s | 90 to 150 s; the indexer over 240 s | Over 240 s |

At 500 kbit/s, an export printed no row in 440 s. Before, it failed after 44 s.

**Cause,** by reading. A client cannot tell its own slow link from one node's, except by requesting the pages from the other nodes.

**Why that fix stays.** Without it, one slow node of three makes exports fail. Left to try: one page as the probe of another link, instead of all late pages.

**Test.** `known_bug_first_page_is_resent_over_a_shared_slow_link` is the expected failure.
