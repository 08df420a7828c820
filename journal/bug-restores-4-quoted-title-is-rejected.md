# restores-4: A title with commas inside a quoted cell is rejected as a row

Status: fixed

**Found by** the restores tester, a model acting as a tester.

**How it showed.** An import rejected a file with the title `Total,"1,250,000",,,`, and an accounts file with `2027,Opening balances,`. 0.3.0 accepted both.

**Cause.** The fix of [connectors-9](bug-connectors-9-import-drops-and-misreads-rows.md) split a line at every delimiter, also inside quotes. It also took any line with an integer `id` and a second field for a row.

**Fix.** `has_row_values` parses the line as CSV. Under another delimiter than the file's, it needs an asset code or mostly numbers, and inside a single quoted field an asset code.
An integer `id` makes a row only beside a value that may be an asset code.

**Tests.** `year_above_a_header_with_an_integer_id_is_a_title`, and new cases in `line_above_the_header_is_a_title_unless_it_may_be_a_row`.
**Script.** It exits with 1 before the fix, and with 0 now. That of connectors-9 still exits with 0.

**Cost.** As in 0.3.0, an account's row above the header passes for a title if it has only an ID. `2027,May` and `2027,Q1` stay errors, because they read like a misspelled asset code.

**Without the fix.** With the old splitting, both tests have a title rejected.
