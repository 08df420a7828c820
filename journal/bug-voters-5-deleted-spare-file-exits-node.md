# voters-5: A deleted spare log file exits the running node

Status: fixed

**Found by** the tester `voters`, a model acting as a tester. **Promise:** F15.

**How it showed.** An operator deleted the spare files to free space, and the node exited when its log started a segment. be566a7 has it too.

**Cause.** The log returned the error of renaming the missing file.

**Fix.** It creates a new file instead. A missing obsolete segment counts as removed.

**Tests.** `deleted_spare_and_obsolete_files_cause_no_error`. The script passes.

**Cost.** None.

**Without the fix.** The test fails with `NotFound`.
