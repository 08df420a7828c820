# known-12: `check` reports false violations for an incomplete history

Status: fixed

**Found by** the developers of 0.3.0, which are models, in [versions.md](versions.md). **Promise:** O11.

**How it showed.** `bench` gave up in an outage, or was killed. `check` then reported thousands of wrong reads on a correct ledger.

**Cause.** Nothing in a history said whether it had every submission.

**Fix.** A history of version 2 ends with a marker, which `bench` writes only after it has recorded every submission. Without it, `check` names the file, reports only contradictions between recorded replies, and exits with 4 if there are none.

**Rejected.** Recording each submission as unknown before it is sent needs a flush per batch, and doubles the file.

**Tests.** `incomplete_file_gives_only_violations_that_no_missing_operation_explains`, and `test_check_reports_no_violation_for_an_incomplete_history`, which was an expected failure.

**Cost.** `check` of 0.3.0 rejects the new files. Files of version 1 are still read, and assumed to be complete.

**Without the fix.** If every file counts as complete, the unit test gets a false `SupplyMismatch`.
