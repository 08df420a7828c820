# connectors-10: A resumed export overwrites earlier rows, or keeps a partial header, and exits with 0

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** I12.

**How it showed.** With a stdout that lacks `O_APPEND`, new rows overwrote the oldest. After a failed write of the header, the rerun appended a second header to the partial one.

**Cause.** The export wrote at the inherited offset. It repaired the output only if a cursor existed, but writes the header before the first cursor.

**Fix.** With `--cursor`, the export sets `O_APPEND` on stdout. Without a cursor file it removes a partial header, and does not repeat a complete one that no row follows. Any other
partial last line is an error then, because it is not the export's.

**Tests.** `first_export_completes_its_header_and_later_ones_append` fails on 0.3.0. `test_resumed_export_without_o_append_keeps_earlier_rows` and `test_resumed_export_replaces_a_partial_header` use the report's triggers.

**Script.** It shows the bug on 0.3.0. With the fix, both files equal a single export.

**Cost.** None.
