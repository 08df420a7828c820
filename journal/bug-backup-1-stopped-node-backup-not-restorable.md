# backup-1: A backup of stopped nodes is reported as restorable, but its restore fails

Status: not reached

**Found by** the tester `backup`, a model acting as a tester. **Promise:** K10, K4, K6.

**How it shows.** The nodes of a restored ledger stop in turn, and their directories are backed up: the backup is called restorable, but its restore can fail.

**Suspected cause,** from reading the code. `StoppedNode::load_shard` (`crates/node/src/backup/stopped_node.rs`) returns no checkpoint if the stored one is later than the backup's block.
`upload_shard` (`crates/backup/src/offline.rs`) then writes none, and `back_up_directories` writes the restore point anyway.
The restore replays that shard from block 0, but `apply_updates` (`Replay` in `crates/executor`) rejects conflicting updates up to `replay_start_block`,
which is the base block of any restored ledger. `Uploader::is_replayable` and the audit check this condition. The offline backup does not.

**Test.** [`test_backup_of_nodes_stopped_in_turn_is_restorable`](../tests/known_bugs/test_backup.py), an expected failure.
