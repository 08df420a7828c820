# window-2: Saturated links pause commits for over 2 s

Status: fixed

**Found by** `test_saturated_links_of_12_nodes` and `test_saturated_links_of_3_nodes`, which passed before [the one window](one-controller.md).

**How it showed.** Nodes have links for 100,000 payments/s, and are offered twice that. Twelve committed 25,000 to 44,000/s. The longest gap between commits reached 2.5 s on three and on twelve, against a bound of 2 s.

**Cause.** Bursts of entries overflowed the links' queues, which cost the sequencer its leader, and made rounds late. The copies of late rounds and entries then filled the links.
The admission took the delay for latency, and restored the rate of an old burst. The first guess, the initial credit of clients that change nodes, explained little.

**Fix and cost.** [A window on the bytes in flight](append-window.md). Twelve nodes commit 100,000/s, with gaps of 0.4 to 1.2 s, and three have 0.3 to 0.7 s.

**Tests.** Both tests in their form of 0.5.0, and `saturated_links_with_a_queue_in_the_network_keep_their_capacity`.
