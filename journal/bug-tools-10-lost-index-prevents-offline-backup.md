# tools-10: One lost index file fails the backup of stopped nodes, also beside two intact replicas

Status: fixed

**Found by** the tester `tools`, a model acting as a tester. **Promise:** K10.

**How it showed.** A stopped node lacked an index file. Its directory gave no backup, also beside intact replicas.

**Cause.** Opening a shard rebuilds missing index runs. That fails on the read-only disk, so the segments stayed detached, and the checkpoint was unusable. Also, only one replica of each shard was tried.

**Fix.** The backup looks up no ID, so it opens shards without their index (`Store::without_index`), and a lookup would panic. After any failure, the next replica that reaches the backup's block continues the upload.
The error names each directory and its failure.

**Tests.** `stopped_nodes_give_a_backup_without_an_index_and_beside_a_corrupt_replica` (`cli`), which failed without the fix, and
[`test_stopped_nodes_give_a_backup_without_an_index_file`](../tests/system/test_backup.py).

**Script.** Its `mint` now meets the replay lock of a restored ledger. The second test is that script with the unlocking step, and passes; one run.

**Cost.** None. If the only replica that reaches the last block is corrupt, the command fails instead of ending earlier. Repeat it without that directory.
