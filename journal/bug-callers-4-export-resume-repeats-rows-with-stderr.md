# callers-4: A resumed export repeats rows and exits with 0 if stderr is the output file too

Status: not reached

**Found by** the tester `callers`, a model acting as a tester. **Promise:** I12.

**How it shows.** An export's errors go to its output file, and two runs fail: the resumed export repeats rows, and exits with 0.

**Suspected cause,** from reading the code. `ExportCursor::skip_printed_rows` (`crates/cli/src/export_cursor.rs`) compares everything after the cursor's offset with the whole chunk. After any difference it prints
the whole chunk, without a warning, although the first 492 rows match. `ExportCursor::acquire` does not check that stderr is another file.

**Test.** [`test_resumed_export_whose_file_has_its_errors_repeats_no_row`](../tests/known_bugs/test_export.py), an expected failure. This is also the first case of tools-8.
