# earlier-1: `status` intermittently omits the changed ClickHouse table

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** After a column's type is changed, every read fails. In 16 to 19% of its calls, `status` says only that the rows are being verified.

**Cause.** Each retry of `follow_feed` calls `load_indexed_block`, which overwrites the last error until the attempt fails again.

**Fix.** A retry keeps the previous error until it has a result of its own.

**Test.** `test_every_status_names_a_changed_clickhouse_table`, which fails without the fix.
