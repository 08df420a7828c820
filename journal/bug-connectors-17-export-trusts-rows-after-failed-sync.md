# connectors-17: After a failed sync, a resumed export loses rows and advances its cursor

Status: not reached

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** I12.

**How it shows.** A sync of `export payments --cursor` fails, and the export resumes: it loses rows, advances its cursor and exits with 0.

**Suspected cause,** from reading the code. After a failed writeback, Linux marks the pages clean, keeps their content, and reports the error once. `crates/cli/src/export_cursor.rs`,
`skip_printed_rows`, reads the rows after the cursor's offset from those pages, finds them equal, and does not write them again. The next `sync_stdout` succeeds,
so `write_block` records them as durable. Bytes after the cursor's offset were never confirmed by a sync, and have to be rewritten even if they match.

**Test.** [`test_export_that_resumes_after_a_failed_sync_loses_no_row`](../tests/known_bugs/test_export.py), an expected failure.
