# tools-10: One lost index file fails the backup of stopped nodes, also beside two intact replicas

Status: not reached

**Found by** the tester `tools`, a model acting as a tester. **Promise:** K10.

**How it shows.** A stopped node lacks an index file: its directory gives no backup, also beside intact replicas.

**Suspected cause,** from reading the code. `select_replica` (`crates/backup/src/offline.rs`) chooses one replica by its last block, and no other is tried. `StoppedNode::load_shard` hides the error of `Shard::open`; probably the rebuild of the index fails on `ReadOnlyDisk` (not traced).

**Test.** [`test_stopped_nodes_give_a_backup_without_an_index_file`](../tests/known_bugs/test_backup.py), an expected failure.
