# restores-lead-6: `--skip-invalid` skips the rows that need a higher role

Status: fixed

**Found by** the restores tester, a model acting as a tester.

**How it showed.** The tester found it by reading. With too low a role, the option skipped a funding mint, so the rows that depend on it would be refused for good. 0.3.0 stopped.

**Cause.** The fix of [connectors-3](bug-connectors-3-import-partial-with-low-role.md) made such rows invalid.

**Fix.** An import applies nothing if a row needs a higher role, also with `--skip-invalid`.

**Test.** A new case in `row_above_the_role_is_invalid_before_any_row_is_applied`. There is no script.

**Cost.** To import only the permitted rows, delete the others from the file.

**Without the fix.** The test's import applies a row.
