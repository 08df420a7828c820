# tools-9: After `archive declare-lost`, stopped nodes never give a backup

Status: not reached

**Found by** the tester `tools`, a model acting as a tester. **Promise:** K10, A9.

**How it shows.** An archive object was declared lost: stopped nodes never give a backup.

**Suspected cause,** from reading the code. `upload_shard` (`crates/backup/src/offline.rs`) copies all history from block 1 under a new ID. It knows neither declared losses nor inheritance.

**Test.** [`test_stopped_nodes_give_a_backup_after_a_declared_loss`](../tests/known_bugs/test_backup.py), an expected failure. It declares the loss with `backup recreate --declare-lost`, where the tester used `archive declare-lost`.
