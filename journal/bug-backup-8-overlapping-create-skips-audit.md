# backup-8: `backup create` reports a broken archive as restorable if a second `backup create` overlaps it

Status: not reached

**Found by** the tester `backup`, a model acting as a tester. **Promise:** K1.

**How it shows.** A second `backup create` overlaps the first: the first skips its audit, and can call a broken archive restorable.

**Suspected cause,** from reading the code. The sequencer keeps only the newest `requested_block`. `AuditSchedule::poll_audit` (`crates/backup/src/audit/schedule.rs`) withholds a point only if it
reaches that block. A point that reaches the first request but not the second has `is_requested == false`, and `publish_block` publishes it with the old
report. `wait_until_restorable` (`crates/cli/src/commands/backup/create.rs`) checks only `restorable_block`, and not `served_block`.

**Test.** [`test_overlapping_backup_does_not_skip_the_audit`](../tests/known_bugs/test_backup.py), an expected failure.
