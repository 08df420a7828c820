# connectors-18: An indexer that has not caught up takes the queries when the first one restarts

Status: not reached

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X9.

**How it shows.** The first indexer restarts while a second one rebuilds: the second takes the queries, which then fail or lag.

**Suspected cause,** from reading the code. `crates/indexer/src/registration.rs`, `find_replacement_reason`, replaces the registered indexer after one failed probe, whatever its own block is. The first then
needs `MAX_LAG` to take the registration back, and reads that already wait at the second one fail.

**Test.** [`test_empty_indexer_does_not_replace_one_that_restarts`](../tests/known_bugs/test_index.py), an expected failure.
