# known-9: A block that a store of 0.2.0 lost gives a wrong balance

Status: not reached

**Found in** [index-integrity.md](index-integrity.md). **Promise:** X8.

**How it shows.** A ClickHouse index lost a block before its upgrade from 0.2.0: HTTP and Python reads give a wrong balance with status 200.

**Suspected cause,** from reading the code. The upgrade derives `block_sizes` from the rows that remain, so an earlier loss looks complete. Only `account statement` compares the index with the ledger.

**Test.** [`test_block_that_an_old_store_lost_gives_no_wrong_balance`](../tests/known_bugs/test_index.py), an expected failure. It makes a store of 0.2.0 by dropping the table `block_sizes`.
