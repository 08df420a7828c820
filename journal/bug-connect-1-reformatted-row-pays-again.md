# connect-1: An import pays a respelled row again if a spreadsheet has changed more than its zeros

Status: fixed; a reformatted number is found only through the earlier results, as a mixed case is in [known-10](bug-known-10-import-reason-spelling-truncation.md)

**Found by** the tester `connect`, a model. **Promise:** I3.

**How it showed.** A file was imported, rewritten as a spreadsheet saves it, and imported again. `0022` had become `22`, and the row paid again with exit code 0 if its memo, reference or order of legs had changed too.
So did the IDs `+4915112345`, `2027.10`, `12E3`, `-0032` and one of 19 digits, after they were printed as numbers.

**Cause.** The search for other spellings used the ledger's equality for repeats, which includes every column that the same spreadsheet alters. And it modeled a number as digits with leading zeros, although a spreadsheet parses a cell and prints its value.

**Fix.**

- A respelling is compared by what it moves: the kind, accounts and amounts, and a settlement's parent and action. A transfer matches if the row has every readable leg of the stored one. That also covers adjacent payments whose IDs round to one number, and so become the legs of one payment.
- Each `id` of the earlier results is parsed as a number, and indexed under its printed value, truncated and rounded to 15 digits. The new `id` must be exactly that text.

**Options that were rejected by reading.**

| Option | Why not |
| --- | --- |
| A paid `id` has left the file, and a new row has its line or its amounts | That is also next month's payroll under the same file name, which must pay. |
| The same, if other rows of the file are replays | That is also a file with the last 30 days of a daily payment. |
| Both IDs have the same rounded value | Stops at consecutive IDs of 16 or more digits, and at the hexadecimal `00e1` and `00e2`. |
| Look up each new number's value in the ledger | Stops October's `2027.10` because of January's `2027.1`. |

**What remains.** Any other change of an `id`, such as a reformatted date, is a visibly different ID, and so another payment. A run with invalid rows replaced the earlier results until [respell-4](bug-respell-4-rejected-run-erases-paid-spellings.md).
Without those results, a reformatted number pays again: `known_bug_reformatted_number_is_found_without_the_earlier_results`.

**Cost.** Two payments with equal accounts and amounts need IDs that are not spellings of each other, even if their memos differ. A counter of over 15 digits stops if it reaches the number to which an equal payment of the previous run rounds up ([respell-3](bug-respell-3-payroll-stops-in-october.md)).
The index now also has the numbers of over 15 significant digits; not measured.

**Tests.** `row_that_a_spreadsheet_has_reformatted_is_not_paid_again` fails without the fix. `equal_payments_under_similar_numbers_are_all_paid` guards against false stops, and `number_is_printed_as_its_truncated_and_rounded_value` has the notations.
