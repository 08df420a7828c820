# readers-2: An import drops settlement rows above the header

Status: fixed

**Found by** the tester `readers`, a model. **Promise:** I1, I7, I8.

**How it showed.** Sorting a file put a void, a capture and a refund above the header. They passed for titles, and the import exited with 0.

**Cause.** The reader assumed that every row has an integer. Since 0.5.0, `cancel,void,,XTS,hotel` is a row.

**Fix.** The reader knows the kinds that may lack an amount. A line above the header is an error if it has such a kind and an asset among four values, in any order and under any delimiter,
or if it fits the header but for one misspelled or missing value. Two other places had the assumption: such rows did not count for a file's trailing delimiters, and one with the memo `amount` was taken for another header.
[readers-9](bug-readers-9-split-number-before-last-amount.md) and [readers-5](bug-readers-5-unconfirmed-import.md) are the remaining ones.

**Cost.** A title with three values and `Refund` in the column of `kind` is now an error that names its line.

**Tests.** `row_without_an_amount_above_the_header_is_no_title` and `rows_without_a_digit_are_read_like_any_other`. Of 118 generated variants of two settlement files, none is misread: 81 give the expected result, and the others an error that names the cause.
