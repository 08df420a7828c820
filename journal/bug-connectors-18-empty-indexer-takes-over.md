# connectors-18: An indexer that has not caught up takes the queries when the first one restarts

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X9.

**How it showed.** The first indexer restarts while a second one rebuilds: the second takes the queries, which then fail or lag.

**Cause.** `crates/indexer/src/registration.rs`, `find_replacement_reason`, replaces the registered indexer after one failed probe, whatever its own block is. The first then
needs `MAX_LAG` to take the registration back, and reads that already wait at the second one fail.

**Fix.** A failed indexer is replaced only by one that has reached the block at which the failure was first seen. That delays a failover by about one probe, 1 s.

**Test.** [`test_empty_indexer_does_not_replace_one_that_restarts`](../tests/system/test_index.py).

**Scripts.** The script fails on be566a7, and passes with the fix (one run each).

**Without the fix.** The Python test shows the bug on be566a7, but cannot fail CI. The new `lagging_indexer_replaces_a_failed_one_only_after_its_catch_up` fails without the comparison of blocks.
