# backup-16: A node that was killed during a local deletion gives no backup: "the disk is full"

Status: not reached

**Found by** the tester `backup`, a model acting as a tester. **Promise:** K10.

**How it shows.** A node is killed while it deletes local history: its directory gives no backup: "the disk is full".

**Suspected cause,** from reading the code. `FoundFiles::retain_archived_segments` (`crates/storage/src/history/recovery.rs`) renames the superseded segment. `ReadOnlyDisk::rename_file` fails
with `StorageFull` on the assumption that recovery tolerates that, but this call returns the error.

**Test.** [`test_node_killed_during_a_local_deletion_gives_a_backup`](../tests/known_bugs/test_backup.py), an expected failure.
