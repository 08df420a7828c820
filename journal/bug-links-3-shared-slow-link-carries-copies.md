# links-3: A reader of the feed on a slow link still receives copies of pages

Status: fixed

**Found by** the tester `links`, a model. **Promises:** I11, C7. The fix of [stalls-1](bug-stalls-1-export-stays-at-slow-node.md) brought back this part of [portals-5](bug-portals-5-export-resends-pages-on-a-slow-link.md).

**How it shows.** Two followed exports and an indexer start 15 s behind a feed of 0.9 Mbit/s. The times are those to catch up.

| The reader's link | Before that fix | After it |
| --- | --- | --- |
| 1.7 Mbit/s | 30 to 40 s | 60 s |
| 1.5 Mbit/s | 50 to 60 s | 120 to 180 s |
| 1.3 Mbit/s | 90 to 150 s; the indexer over 240 s | Over 240 s |

At 500 kbit/s, an export printed no row in 440 s. Before, it failed after 44 s.

**Cause,** by reading. A client cannot tell its own slow link from one node's, except by requesting the pages from the other nodes.

**Fix.** That guess was wrong: a queue that all of a client's links share also delays its probes of the other nodes. A late page now moves only to a node that has answered a probe
within 100 ms of the fastest round trip, while the page was late. A link with fair queueing or a short queue still passes such probes, and gets one copy per node in 5 minutes, as before.

**Test.** `first_page_is_not_resent_over_a_shared_slow_link` was the expected failure. The table above was not measured again.
