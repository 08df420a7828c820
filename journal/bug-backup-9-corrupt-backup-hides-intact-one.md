# backup-9: A corrupt backup makes an intact, earlier one of the same ledger unusable

Status: not reached

**Found by** the tester `backup`, a model acting as a tester. **Promise:** K5, K10, K2.

**How it shows.** The newest backup of stopped nodes is corrupt: an earlier, intact one in that archive cannot be restored.

**Suspected cause,** from reading the code. `select_point` (`crates/backup/src/catalog.rs`) always takes the newest point of a lineage that reaches the block. `--lineage` is compared with
`RestorePoint::lineage`, never with `RestorePoint::id`, and neither `backup create` nor `backup list` prints that ID.

**Test.** [`test_corrupt_backup_leaves_an_earlier_one_restorable`](../tests/known_bugs/test_backup.py), an expected failure.
