# restores-6: After a kill, an export never resumes in an append-only file

Status: fixed

**Found by** the restores tester, a model acting as a tester.

**How it showed.** With `chattr +a` on the feed file, every resume after a kill failed with "Operation not permitted". 0.3.0 resumed.

**Cause.** The fix of connectors-17 writes the unconfirmed rows again in place, which Linux refuses for such a file.

**Fix.** For such a file, the export syncs, evicts the cached pages with `POSIX_FADV_DONTNEED`, and reads the rows from the device. Rows that a failed sync has lost then show as zeros.

**Tests.** `test_export_resumes_in_an_append_only_file`. `test_append_only_export_that_resumes_after_a_failed_sync_loses_no_row` shows that connectors-17 stays fixed.
**Script.** It exits with 1 before the fix, and with 0 now.

**Cost.** Lost or partial rows cannot be removed from such a file, so the export stops until the attribute is cleared. Linux does not evict a page that another process has mapped.

**Without the fix.** The first test's second export fails.
