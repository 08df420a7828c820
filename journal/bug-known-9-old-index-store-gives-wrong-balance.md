# known-9: A block that a store of 0.2.0 lost gives a wrong balance

Status: fixed

**Found in** [index-integrity.md](index-integrity.md). **Promise:** X8.

**How it showed.** A ClickHouse index lost a block before its upgrade from 0.2.0: HTTP and Python reads give a wrong balance with status 200.

**Cause.** The upgrade derives `block_sizes` from the rows that remain, so an earlier loss looks complete. Only `account statement` compares the index with the ledger.

**Fix.** Each block has a checksum from the feed, which an audit compares with all stored rows; see [index-integrity.md](index-integrity.md#checksums-040), also for the cost. A store without checksums is compared with the feed, and rewritten from its first differing block.

**Test.** [`test_block_that_an_old_store_lost_gives_no_wrong_balance`](../tests/system/test_index.py). It makes a store of 0.2.0 by dropping the table `block_sizes`.
Also `clickhouse::duplicates_and_missing_checksums_hide_no_loss`.

**Scripts.** There is no script.

**Without the fix.** On be566a7, the Python test gets a balance of 900 instead of 1,000 with status 200.
