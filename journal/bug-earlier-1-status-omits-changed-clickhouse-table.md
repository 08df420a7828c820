# earlier-1: `status` intermittently omits the changed ClickHouse table

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** After a column's type is changed, every read fails. In 16 to 19% of its calls, `status` says only that the rows are being verified.

**Cause**, as read. Each retry of `follow_feed` calls `load_indexed_block`, which overwrites the last error until the attempt fails again.

**Proposed fix**, not tried. Keep the previous error during a retry.

**Test.** The expected failure `test_every_status_names_a_changed_clickhouse_table`.
