# money-4: An import drops rows above the header that name the asset by its ID

Status: fixed

**Found by** the tester `money`, a model acting as a tester. **Promise:** I7, I8.

**How it showed.** `20;1;false;false` or `"pay-1,7,8,100,1"` above a comma-separated header was skipped, with exit code 0.

**Cause.** Since restores-4, a line under another delimiter or in quotes counted as a row only with an asset code or mostly numbers.

**Fix.** Each such reading with two numbers is also compared with the header's columns, as the plain reading is. A number with thousands separators remains a title.

**Tests.** New cases in `line_above_the_header_is_a_title_unless_it_may_be_a_row` and `year_above_a_header_with_an_integer_id_is_a_title`. The tester's script fails before the fix and passes now.

**Cost.** A title that reads like a row under another delimiter is an error.

**Without the fix.** Both tests fail.
