# connectors-4: The indexers of two ledgers write into one ClickHouse database, and serve each other's entries

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X8, X2, X5.

**How it showed.** The indexers of two empty ledgers start on one ClickHouse database: each serves the other's entries.

**Cause.** `crates/indexer/src/store/clickhouse/audit.rs`, `AuditedState::run_audit`, takes the store's lineage from `blocks LIMIT 1`. An indexer does not claim an
empty store, and `find_change` accepts any row count above the expected one, so foreign rows cause no audit. By the code, a later audit again reads one
row's lineage, so one of the indexers accepts the mixed store after a restart.

**Fix.** An indexer claims its store atomically before it writes, with the view or table `owner`. Any row of another lineage in `blocks` rejects the store, and a foreign insert causes an audit.

**Test.** [`test_indexers_of_two_ledgers_do_not_share_a_database`](../tests/system/test_index.py).
Also `clickhouse::empty_database_of_another_ledger_is_rejected`.

**Scripts.** The script fails on be566a7, and passes with the fix (one run each).

**Without the fix.** On be566a7, the Python test gets a balance of 5,100 instead of 100, and the Rust test's second indexer keeps running.
