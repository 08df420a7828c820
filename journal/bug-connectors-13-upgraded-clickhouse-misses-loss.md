# connectors-13: A ClickHouse index of 0.2.0 does not notice blocks that are deleted after the upgrade

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X8.

**How it showed.** Blocks are deleted from a ClickHouse index that 0.2.0 created: it does not notice, and gives wrong balances with status 200.

**Cause.** `crates/indexer/src/store/clickhouse/schema.rs`, `create_block_sizes`, writes `previous_block` 0 in every derived row. The search for gaps in
`find_checkpoint_block` (`audit.rs`) needs `previous_block > verified_block`, so it never covers those blocks.

**Fix.** Each block has a checksum from the feed, which an audit compares with all stored rows; see [index-integrity.md](index-integrity.md#checksums-040), also for the cost. Nothing is derived from stored rows any more.

**Test.** [`test_upgraded_clickhouse_index_notices_deleted_blocks`](../tests/system/test_index.py).
Also `clickhouse::duplicates_and_missing_checksums_hide_no_loss`.

**Scripts.** The script fails on be566a7, and passes with the fix (one run each).

**Without the fix.** On be566a7, the Python test gets a balance of 905 instead of 1,005 with status 200.
