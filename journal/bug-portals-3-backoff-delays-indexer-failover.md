# portals-3: A healthy indexer waits minutes before it takes the queries back

Status: fixed

**Found by** the tester `portals`, a model. **Promise:** X9. No release has it: the fix of known-25 caused it.

**How it showed.** A restarted indexer was killed within 1 s of its registration. Statement reads got 503 for 58 s, and for 118 s the next time.

**Cause.** Only an answered probe of the other indexer ended the backoff.

**Fix.** It also ends once most nodes reach this indexer. The other one then sees it through the nodes, so the two cannot alternate.

**Tests.** `test_failover_from_an_indexer_that_failed_before_its_first_probe` fails without the fix. The tester's script has three outages of 1.0 s, in one run.

**Cost.** While the nodes cannot reach the registered indexer, it has them probe it once per second.
