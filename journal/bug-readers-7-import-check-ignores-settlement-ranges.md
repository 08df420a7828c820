# readers-7: An import's check passes settlements outside the credential's ranges

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A certificate's file has a permitted and a forbidden refund. The dry run passes, and the import commits the first row without `--allow-refusals`. A forbidden transfer stops the whole file.

**Cause**, as read. `check_permission` calls only `Scope::check_caller_operation`, and the planner calls `ParentState::plan_settlement`, which knows no scope.

**Proposed fix**, not tried. The planner calls `Scope::plan_settlement`, and treats `AccountNotPermitted` as a forbidden row.

**Test.** The expected failure `test_forbidden_settlement_stops_the_whole_import`.
