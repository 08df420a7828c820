# readers-7: An import's check passes settlements outside the credential's ranges

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** A certificate's file has a permitted and a forbidden refund. The dry run passes, and the import commits the first row without `--allow-refusals`. A forbidden transfer stops the whole file.

**Cause.** `check_permission` calls only `Scope::check_caller_operation`, and the planner calls `ParentState::plan_settlement`, which knows no scope.

**Fix.** The planner calls `Scope::plan_settlement`, as the executor does, and `AccountNotPermitted` makes the row forbidden. So does a leg that the credential cannot read, because the check cannot judge it.

**Cost.** A credential that may debit an account, but may read neither side of the leg, cannot import its settlement. None worked before.

**Tests.** `test_forbidden_settlement_stops_the_whole_import` and `random_files_get_the_outcomes_of_serial_submission`. The tester's script shows the bug on 0.5.0, and passes.
