# stalls-1: An export stays at the one node whose link is slow

Status: fixed

**Found by** the tester `stalls`, a model. **Promise:** C1. No release has it: the fix of [portals-5](bug-portals-5-export-resends-pages-on-a-slow-link.md) caused it.

**How it showed.** Node 1's link to the client had 500 kbit/s. Of eight exports, one failed and three ran for over 120 s. Before, none took over 4.8 s.

**Cause.** A slow transfer prevented every resend, also to a sibling with a fast link.

**Fix.** After the attempt timeout, a page moves to a sibling whose link has not been slow within 5 minutes.

**Tests.** `page_leaves_a_slow_link_for_one_that_has_not_been_slow` fails without the fix. In the tester's script, the eight exports take at most 5.0 s, in one run.
`page_is_neither_resent_nor_expired_during_a_slow_transfer` had required this bug. It now has three slow links, and requires exactly three sends of the first page and one of the second.

**Cost.** If the client's own link is slow, the first pages are sent up to three times. An export of 71 MB over 5 Mbit/s received 94 MB in 150 s. The followed export of portals-5 still catches up.
