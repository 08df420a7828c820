# copies-2: A rejected run after `--skip-invalid` replaces the paid spellings

Status: fixed

**Found by** the tester `copies` of 0.6.0, a model, in the fix of [respell-4](bug-respell-4-rejected-run-erases-paid-spellings.md).

**How it showed.** A paid ID of 19 digits became `1.23457E+18`. One run skipped it, the next was rejected, and the rounded ID then paid again.

**Cause.** The second run replaced the copy with results that themselves omit that ID.

**Fix.** A run appends to the copy, as JSON Lines, so that the format of the results does not matter. It first removes an incomplete last row. Keeping only the first copy was rejected, because the skipping run may have paid further IDs.

**Cost.** The copy grows with each run that omits rows, until one submits every row. Its IDs can cause the stop of [respell-3](bug-respell-3-payroll-stops-in-october.md) for that long.

**Tests.** `run_that_omits_rows_extends_an_existing_copy` and `rounded_number_is_found_after_two_runs_that_skip_it`, a former expected failure, fail without the fix.
