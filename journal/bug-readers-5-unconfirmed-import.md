# readers-5: An import of sweeps, full refunds or full captures needs no confirmation, and reports a total of 0

Status: fixed, except that the total cannot show a missing row without an amount

**Found by** the tester `readers`, a model. **Promise:** I1, I2.

**How it showed.** A file of one sweep moved 500,000 without a prompt or `--expected-total`, and the summary said `TRANSFERRED 0.00`.

**Cause.** Both the confirmation and the totals used the amount that a row states.

**Fix.** Every payments file needs confirmation, one of voids too. The totals include what rows without an amount move: the planner's legs in the check, and the outcomes after the submission.
The prompt and the JSON report count those rows. An outcome has only its first leg's amount, so refunds of a remainder are looked up. If that lookup fails, the totals have the first leg.

**What remains.** A file that has lost only rows without an amount has the right total. No row is misapplied, and the complete file applies the others. Detecting it needs a row count from the file's source, which would be a new, mandatory option.

**Cost.** A script that imports only such rows needs `--expected-total 0`.

**Test.** `rows_without_an_amount_need_confirmation_and_count_in_the_totals`.

**Expected failure.** `known_bug_expected_total_detects_a_lost_row_without_an_amount`.
