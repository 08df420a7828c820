# backup-5: `backup verify` names a block that the restore rejects

Status: not reached

**Found by** the tester `backup`, a model acting as a tester. **Promise:** K2, K6.

**How it shows.** An ID list, inherited history, or a restored ledger's first checkpoint is corrupt: `backup verify` names a block that the restore rejects.

**Suspected cause,** from reading the code. `verify_backup` (`crates/backup/src/verification.rs`) reads less than a restore needs: it skips the ID lists of declared losses, which `CatalogWriter::append_lost_blocks` needs. It also accepts a block of a corrupt object that the restore would inherit, and a block that an earlier restore skipped.

**Test.** [`test_verified_block_is_restorable_beside_a_corrupt_id_list`](../tests/known_bugs/test_backup.py), [`test_verified_block_is_restorable_with_inherited_history`](../tests/known_bugs/test_backup.py), [`test_verified_block_is_not_one_that_a_restore_skipped`](../tests/known_bugs/test_backup.py), all expected failures.
