# callers-2: The ClickHouse audit passes although rows are missing, because duplicates have the same count and sum

Status: fixed

**Found by** the tester `callers`, a model acting as a tester. **Promise:** X8, X2, X5.

**How it showed.** Rows are deleted from ClickHouse after an earlier repair: duplicates can hide the loss from the audit, which leaves wrong balances with status 200.

**Cause.** `find_incomplete_block` (`crates/indexer/src/store/clickhouse/audit.rs`) uses `FINAL` only for blocks whose `count()` or `sum(row_index)` differs *with* duplicates.
0, 0, 3, 3 has the count 4 and the sum 6, like 0, 1, 2, 3. The table's total also equals the expected one, so `find_change` starts no further audit.
A sum of a hash of `row_index` would not cancel. The audit does run here, so a fix of callers-1 does not cover this.

**Fix.** Each block has a checksum from the feed, which an audit compares with all stored rows; see [index-integrity.md](index-integrity.md#checksums-040), also for the cost.

**Test.** [`test_audit_of_the_index_does_not_count_duplicates_as_lost_rows`](../tests/system/test_index.py).
Also `clickhouse::duplicates_and_missing_checksums_hide_no_loss`.

**Scripts.** There is no script.

**Without the fix.** On be566a7, the Python test gets a balance of 0 instead of 2,910 with status 200, and the Rust test fails too.
