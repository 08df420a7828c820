# known-25: Two indexers that cannot reach each other replace each other repeatedly

Status: fixed

**Found in** [index-integrity.md](index-integrity.md). **Promise:** X9.

**How it showed.** Two indexers cannot reach each other: they replace each other repeatedly.

**Cause.** `find_replacement_reason` (`crates/indexer/src/registration.rs`) takes one failed probe for a failure of the registered indexer, although the nodes still reach it.

**Fix.** An indexer that cannot reach the registered one has the nodes probe it (`Request::ProbeIndexer`, wire 4, role admin). A node connects only to the registered address.
If most of the nodes that answer reach it, their result counts as the indexer's own probe would, so one that is 5 s behind is still replaced.

The first attempt was only a backoff, from 1 to 15 minutes: the indexers still alternated, and a real failure was noticed that late. Asking the gateways over HTTP was rejected,
because an indexer has neither a token nor their addresses.

**Outside the fix.** The backoff remains for the case without any witness: the nodes are older than wire 4, or neither they nor the other indexer reach either indexer. The manual now requires one of the two paths.

**Tests.** [`test_indexers_that_cannot_reach_each_other_do_not_alternate`](../tests/system/test_index.py) allows no replacement, and then requires a failover within 15 s. It counted 50 replacements in 25 s
on 0.3.0, 1 with the backoff, and 0 now. Also `nodes_probe_only_the_registered_indexer`, `indexer_works_if_most_nodes_reach_it_and_it_is_not_behind` and `replacements_of_an_unreachable_indexer_back_off`.

**Cost.** By the timeouts, a failover takes up to 2 s longer if the indexer or a node is silent. While the indexers cannot reach each other, each node makes up to one TLS connection per second to the registered one.
