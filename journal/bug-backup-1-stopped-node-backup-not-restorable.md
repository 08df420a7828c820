# backup-1: A backup of stopped nodes is reported as restorable, but its restore fails

Status: fixed

**Found by** the tester `backup`, a model acting as a tester.

**How it showed.** The nodes of a restored ledger stopped in turn. Their backup was called restorable, but its restore failed on the order of two account updates.

**Cause.** A shard whose stored checkpoint was later than the backup's block got no checkpoint. The restore then replayed it from block 0, through updates whose order only the origin knew.

**Fix.** The command undoes the later blocks in that checkpoint, with their logged effects (`executor/src/rewind.rs`). It then runs the code of `backup verify`, and writes
the restore point only if that reaches the block. `backup verify` now names the block before such updates, instead of failing without a block.

**Tests.** `backup_ends_with_the_sequencer_log_although_checkpoints_are_later`, and the seeded chains in `restore_chains.rs`. The script exits with 1 on be566a7, and with 0 now; one run each.

**Cost.** The command reads its backup again, with all accounts in memory. Effects lack previous limits, so a later block that updates one of the shard's accounts cannot
be undone. If the shard then also has unordered updates, the command fails, and asks for the directories of the nodes that stopped last.

**Without the fix.** If the later checkpoint is omitted, the first test fails on the order of two updates.
