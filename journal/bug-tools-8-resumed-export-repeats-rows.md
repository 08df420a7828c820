# tools-8: A resumed export repeats rows with `2>&1`, after `copytruncate`, or in an unreadable file

Status: not reached

**Found by** the tester `tools`, a model acting as a tester. **Promise:** I12.

**How it shows.** An export resumes after a failed write, and its file was truncated by a rotation or is unreadable: it repeats rows, and exits with 0.

**Suspected cause,** from reading the code. `ExportCursor` (`crates/cli/src/export_cursor.rs`) prints everything again if it cannot compare the output: `skip_printed_rows` after a mismatch (the error line) or `PermissionDenied`, and `parse_block` if the stored offset exceeds the file's length.

**Test.** [`test_resumed_export_repeats_no_row_after_copytruncate`](../tests/known_bugs/test_export.py), [`test_resumed_export_repeats_no_row_in_an_unreadable_file`](../tests/known_bugs/test_export.py), all expected failures.
