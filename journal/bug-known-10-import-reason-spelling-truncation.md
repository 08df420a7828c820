# known-10: An import stores another refusal reason, pays another spelling of an ID again, and accepts a truncated file

Status: partly fixed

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

**What remains.**

- In a large file, a padded ID pays again if no sampled ID was stored in that width: `known_bug_padded_id_outside_the_sample_of_a_large_file_pays_again`. **Failed attempt:** every width of every ID.
  The check of 500,000 rows then took 90 and 119 s in debug builds, against 0.8 s before in a release build, on a ledger of 500,000 payments. With archived history, the false positives among its 125 million lookups would also read the archive.
- A file that is cut between two rows, or after a row's last value, pays its complete rows, which may be only some legs of the last payment. No fix is possible: it is byte for byte a valid shorter file, and the documented command, which has no `--expected-total`, must import that.
  `known_bug_file_that_is_truncated_after_a_row_imports_without_expected_total` is the expected failure.
- Any other edit of an ID pays again. No fix is possible: a payroll whose `may-alice` became `june-alice` is byte for byte next month's file, which must pay. The ledger stores only a hash of an ID, so the check can only guess spellings, and the mixed cases of one ID are exponentially many.
