# connectors-13: A ClickHouse index of 0.2.0 does not notice blocks that are deleted after the upgrade

Status: not reached

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X8.

**How it shows.** Blocks are deleted from a ClickHouse index that 0.2.0 created: it does not notice, and gives wrong balances with status 200.

**Suspected cause,** from reading the code. `crates/indexer/src/store/clickhouse/schema.rs`, `create_block_sizes`, writes `previous_block` 0 in every derived row. The search for gaps in
`find_checkpoint_block` (`audit.rs`) needs `previous_block > verified_block`, so it never covers those blocks.

**Test.** [`test_upgraded_clickhouse_index_notices_deleted_blocks`](../tests/known_bugs/test_index.py), an expected failure.
