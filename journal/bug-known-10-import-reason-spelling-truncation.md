# known-10: An import stores another refusal reason, pays another spelling of an ID again, and accepts a truncated file

Status: fixed, except for mixed case, and for more than 32 digits in a large file, if the earlier results lack the ID

**Found by** the project itself, which listed it in docs/cli.md. **Promise:** I3, I6.

**The reason: fixed.** A refused row was ordered only against one failing limit, so the ledger could name another. Since [connectors-2](bug-connectors-2-import-rerun-pays-refused-row.md), all its limits
pass or fail as in file order. `any_order_within_stages_gives_the_outcomes_of_file_order` compares the reason and the account, and fails with the old planner.

**Leading zeros and case: partly fixed.** A spreadsheet turns `007` into `7`, which is another ID, so a rerun paid again. Normalizing IDs would change the stored ID of each `007` that has committed, and pay that again.
So the check looks up the other spellings of every unused ID: a number in [every width](bug-feeds-3-wide-id-loses-zeros.md), and other text in lower case, in upper case and capitalized. If one has committed with the same content, and the file lacks it, the import stops before it submits.
Above 8,192 new numbers it looks up every width for an evenly spread sample, and each width that it finds for all: `width_that_the_sample_finds_is_looked_up_for_all_ids`.
`id_that_lost_its_leading_zeros_does_not_pay_again` fails on 0.3.0. `respelled_id_is_found_in_any_row_and_in_another_case` fails with the first attempt, which sampled 4,096 numbers per window.

**Truncation within a row: fixed.** A CSV file that ends in `12` may have ended in `1250`. If the last row has no line break and a longer file could change one of its values, the import names the column and applies nothing, unless `--expected-total` confirms that value.
`file_that_is_truncated_within_a_row_applies_nothing` failed without that. Two older tests wrote such files, and now end them with a line break.

**Cost.** RFC 4180 allows such a file, and its user must now append a line break. A new payment that equals an old one but for the spelling needs another ID.
The check of 500,000 new text IDs took 1.5 s in a debug build, and 0.8 s before in a release build. feeds-3 has the cost for numbers.

**Truncation between rows: fixed in 0.5.0.** Such a file is a valid shorter one, so an import now needs its total from outside the file: see [import-confirmation](import-confirmation.md).

**Edited IDs: a rule since 0.5.0.** A visibly different ID is a different payment. A payroll whose `may-alice` became `june-alice` is byte for byte next month's file, which must pay.
The lookups above remain, and get no further guesses. **Failed attempt:** every width of every ID. The check of 500,000 rows then took 90 and 119 s in debug builds, against 0.8 s before in a release build.

**Padding outside the sample: fixed through 32 digits in 0.6.0.** Every new number is now looked up in each width through 32, which covers fixed-width references such as those of 25 or 27 digits. Only wider ones are sampled.
`padded_id_outside_the_sample_is_found` fails on 0.5.0. The check of 500,000 new numeric IDs needs 15 million lookups instead of 2 million, and took 31 s instead of 11 s (one run each, debug builds, on an overloaded machine).
Its reads of the archive grow by the same factor.

**Any spelling in the earlier results: fixed in 0.6.0.** A spreadsheet usually saves the file under its name, so the results file has the paid spellings. The check indexes those that no other lookup covers by their folded form, in a `SpillMap`,
and looks up the ones that match a new ID. That includes letters outside ASCII. It costs one more pass over the results file. `any_spelling_in_the_earlier_results_is_found` fails without it.

**Still open**, without those results. The ledger stores only the SHA-1 hash of an ID's text, so another spelling can be found only by trying it, and no index added now could cover the stored ones.

- Text with n letters has 2^n cases, so a complete search is impossible: `known_bug_id_that_was_paid_in_mixed_case_is_found`.
- All widths would be the failed attempt above, with 250 lookups per row on the production nodes: `known_bug_id_with_over_32_digits_outside_the_sample_is_found`.
