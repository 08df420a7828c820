# connect-4: With a corrupt primary index or marks, ClickHouse 18.16 gives wrong statements

Status: open

**Found by** the tester `connect` of 0.6.0, a model.

**How it shows.** After the `primary.idx` files of the table `entries` were zeroed, 100 of 100 balances from the index were wrong, with status 200, while the audit passed and `status` was `healthy`. One flipped bit gave 13 of 100, and zeroed `.mrk` files 98, without a restart.
The tester wrote those bytes. Three real failed writebacks also left zeroed files, but made the volume read-only, so reads failed. The ledger itself is intact, and by the manual the command line compares the index with it. Newer servers were not run.

**Cause.** That version has checksums only in its column files. The audit scans each part, and uses neither file. Every read seeks through both.

**No fix was built.** These were compared by reasoning.

| Option | Result |
| --- | --- |
| The audit also reads sampled keys | It finds zeroed files after a restart, but neither one bit nor a later fault. |
| Each balance is compared with the ledger | That covers only recent blocks, and no list of entries. |
| Each entry has its account's sequence number, and a read requires no gap | A missing last entry still passes. It changes the store's format, and the indexer would need a counter per account. |

**Test.** The expected failure `test_zeroed_primary_index_of_clickhouse_gives_the_right_balance_or_an_error`.
