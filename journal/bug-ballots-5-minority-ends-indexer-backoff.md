# ballots-5: Two indexers with a link to one node each replace each other without a backoff

Status: fixed

**Found by** the tester `ballots`, a model. **Promise:** X9. No release has it: the fix of portals-3 caused it.

**How it showed.** They registered 53 and 54 times in 30 s, against 3 times before that fix.

**Cause.** The majority that ends the backoff was one of the nodes that answered.

**Fix.** It is one of all nodes.

**Tests.** `backoff_ends_only_if_most_of_all_nodes_reach_the_indexer` fails without the fix. The tester's script passes, in one run.

**Cost.** None.
