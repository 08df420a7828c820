# readers-12: A release under a daily cap makes an import leave file order

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** An account has a daily cap of 1,000 and a hold of 600. A file voids the hold, and pays 800 and then 300. With `--allow-refusals`, the 300 commit, and the 800 are refused for good. File order gives the opposite.

**Cause.** `plan_hold_settlement` restores the floor's margin, but not `PeriodPlan::remainder`, and that plan also orders the submission.

**Fix.** The plan keeps the day's and the month's usage, and lowers them with `compute_restored_amounts`, which the executor uses too. A later debit waits for the release only if it needs the restored amount.
Projections into later windows carry the usage instead of the remainder, and count the holds and releases that an overlapping run has committed.

**Cost.** A projection of an account with period limits has 64 bytes instead of 32, and half as many stay in memory.

**Tests.** `test_release_under_a_daily_cap_keeps_file_order`, `release_restores_a_daily_cap_for_later_stages_and_windows` and `random_files_get_the_outcomes_of_serial_submission`. The tester's script shows the bug on 0.5.0, and passes.
