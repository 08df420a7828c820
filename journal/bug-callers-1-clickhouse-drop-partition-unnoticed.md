# callers-1: After one rewrite, a dropped ClickHouse partition goes unnoticed, and the index gives wrong balances

Status: fixed

**Found by** the tester `callers`, a model acting as a tester. **Promise:** X8, X2, X5.

**How it showed.** A ClickHouse partition is dropped after an earlier repair: the index does not notice, and gives wrong balances with status 200.

**Cause.** `AuditedState::find_change` (`crates/indexer/src/store/clickhouse/audit.rs`) compares `sum(rows)` of `system.parts`, which includes duplicates, with the number of
distinct rows, and accepts any surplus. It covers that gap only for restarts and for `system.mutations`. `DROP PARTITION` is neither. By the code, the loss stays hidden
until merges have removed enough duplicates, or something else causes an audit.

**Fix.** Each part that the indexer has seen must remain covered by an active part, whatever the row counts are. That costs one more statement per check.

**Test.** [`test_index_notices_the_second_drop_of_a_partition`](../tests/system/test_index.py).
Also `clickhouse::duplicates_and_missing_checksums_hide_no_loss`, which drops a partition but has no surplus of duplicates.

**Scripts.** There is no script.

**Without the fix.** On be566a7, the Python test gets a balance of 5,000 instead of 16,000 with status 200.
