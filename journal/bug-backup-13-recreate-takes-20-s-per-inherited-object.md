# backup-13: `backup recreate --declare-lost` takes 20 s per object of inherited history

Status: not reached

**Found by** the tester `backup`, a model acting as a tester. **Promise:** K3, K7.

**How it shows.** `backup recreate --declare-lost` runs on a restored ledger: it takes 20 s per object of inherited history.

**Suspected cause,** from reading the code.

1. `ChainReader::find_expected_object` (`crates/storage/src/history/archive/chain.rs`) sets `max_block` of an inherited object to the end of its catalog entry.
   So `read_link` ends a gap after one object, instead of at the end of that lineage's blocks.
2. A replica reports only its oldest loss, and `RepairQueue::find_due_position` (`crates/node/src/archive/repair.rs`) checks it again only after 20 s.
3. `find_common_losses` (`crates/cli/src/commands/backup/recreate.rs`) declares the next gap only once all holders report the same first block.

**Test.** [`test_loss_of_inherited_history_is_declared_promptly`](../tests/known_bugs/test_backup.py), an expected failure.
