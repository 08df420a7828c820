# connectors-17: After a failed sync, a resumed export loses rows and advances its cursor

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** I12.

**How it showed.** A sync of the output failed on a full thin volume. The rerun exited with 0, and after an unmount 969 of 3,002 lines were zeros.

**Cause.** After a failed writeback, Linux keeps the pages readable and marks them clean. The rerun read its rows from those pages, and did not write them again.

**Fix.** Before it advances the cursor, a resumed export writes every line after the cursor's block again, in place, and syncs (`ExportOutput::rewrite_lines`). If those bytes
contain a NUL, the write was lost, and it truncates the file at that line.

**Tests.** `resumed_export_writes_unconfirmed_rows_again` and `resumed_export_finds_its_rows_after_a_message_a_rotation_or_a_lost_write` fail on 0.3.0.
`test_export_that_resumes_after_a_failed_sync_loses_no_row` uses the real fault.

**Script.** 969 lines are missing on 0.3.0, and 0 with the fix.

**Cost.** One more write of the unconfirmed rows. The cursor's format is unchanged.

**Rejected design.** Truncating to the cursor's offset is simpler. But it deletes foreign data after a rotation, and confirmed payments that `backup replay` needs if the cluster is lost before they are printed again.
