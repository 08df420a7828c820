# backup-7: `backup verify` as root blocks the repair that it requests

Status: not reached

**Found by** the tester `backup`, a model acting as a tester. **Promise:** A7.

**How it shows.** `backup verify` runs as root and finds corruption, while the nodes run as another user: its repair request blocks the repair.

**Suspected cause,** from reading the code. `request_object_audit` (`crates/backup/src/repairs.rs`) writes an `.audit` object. `create_directories` (`crates/archive/src/directory/mod.rs`) creates
`ID/repairs/SHARD/` with the caller's owner and the umask of `main`. Every `RepairListing::read` and `list_repairs` of a node then fails.
By the code, that also stops all audits, checkpoint uploads, and restores by that user.

**Test.** [`test_verification_as_root_does_not_block_the_repair`](../tests/known_bugs/test_backup.py), an expected failure.
