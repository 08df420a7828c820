# readers-12: A release under a daily cap makes an import leave file order

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** An account has a daily cap of 1,000 and a hold of 600. A file voids the hold, and pays 800 and then 300. With `--allow-refusals`, the 300 commit, and the 800 are refused for good. File order gives the opposite.

**Cause**, as read. `plan_hold_settlement` restores the floor's margin, but not `PeriodPlan::remainder`, and that plan also orders the submission.

**Proposed fix**, not tried. Add the released amount to the remainder, or give each later debit of that account its own stage.

**Test.** The expected failure `test_release_under_a_daily_cap_keeps_file_order`.
