# backup-16: A node that was killed during a local deletion gives no backup: "the disk is full"

Status: fixed

**Found by** the tester `backup`, a model acting as a tester.

**How it showed.** A node was killed during a local deletion, and the backup of its directory failed with "the disk is full". So did one with a corrupt index file.

**Cause.** `ReadOnlyDisk` failed renames and links as on a full disk, which recovery does not tolerate.

**Fix.** It renames, links and removes files in memory, so recovery sees what it would on a writable disk.

**Tests.** `stopped_nodes_give_a_backup_without_an_index_and_beside_a_corrupt_replica` now also corrupts the index. The script exits with 1 on be566a7, and with 0 now; one run each.

**Cost.** None.

**Without the fix.** The test fails with "the disk is full".
