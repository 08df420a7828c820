# heads-4: Without overwrite permission, no new block is reported as restorable

Status: fixed

**Found by** the tester `heads`, a model, before release 0.6.0. No release has it.

**How it showed.** In a bucket that permits creation and deletion but no overwrite, `backup create` failed with `AccessDenied`.

**Cause.** The fix of [seals-8](bug-seals-8-verify-accepts-missing-tail-or-point.md) overwrote one object with each restorable block, and `status` showed a block only after that write.

**Fix.** The block is the name of a new object below `backup/reported-blocks/`. The leader retains the last 8, because a listing is not atomic, and ignores a failed deletion.

**Cost.** One deletion per reported block, and one listing per leader. A bucket that forbids deletion keeps every record, as it does every head.

**Tests.** `test_backup_needs_no_permission_to_overwrite` and `successive_leaders_retain_the_records_of_the_last_reported_blocks`.
