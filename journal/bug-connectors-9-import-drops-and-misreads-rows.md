# connectors-9: An import drops rows as titles, or pays 1 for `1,250`, and exits with 0

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** I1, I7, I8.

**How it showed.** Rows above the header were skipped if they had a defect, another layout or another delimiter. A row with `1,250` paid 1 if it lacked the header's empty unnamed columns.

**Cause.** A line above the header counted as data only if it was a well-typed row at that header's positions. A short row that lacked only unnamed columns was never tested for a split number.

**Fix.** A line above the header is also an error if it has too many numbers and asset codes for a title, under any delimiter and in any order (`has_row_values`), or if it has an account's integer `id` and
a second field. A row whose empty surplus fields are fewer or more than in other rows is invalid if it may have a split number (`may_have_shifted_last_field`). That also covers files whose rows all end in
delimiters, which had the same defect. A repeated header may have a byte-order mark before its first quote.

**Tests.** New cases in `line_above_the_header_is_a_title_unless_it_may_be_a_row`, `defective_row_names_its_cause` and `spreadsheet_spellings_give_the_clean_rows`. Each test fails with the old reader.

**Script.** It shows the bug on 0.3.0. With the fix, all three files exit with 1. 133 generated variants of two clean files give the same results as with 0.3.0.

**Cost.** A title such as `Rows,3,Total,18000` is now an error that names its line.

**Limit.** `1,250` in a row that also omits a field, so that its field count is that of a correct row, is the same text as that correct row. Only `--expected-total` can tell them apart.
