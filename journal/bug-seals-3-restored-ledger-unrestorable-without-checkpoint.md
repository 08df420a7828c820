# seals-3: One corrupt checkpoint makes a restored ledger unrestorable

Status: fixed, except for a ledger that an earlier release has restored into another archive

**Found by** the tester `seals`, a model, on 0.5.0.

**How it showed.** A block before the restore had two conflicting updates of one account. Without one of the restored ledger's checkpoints, or with a `--to-block` before its base,
the next restore failed with "does not record the order of the updates".

**Cause.** The order follows from the shard count that executed the block, and a restore did not record it.

**Fix.** The configuration and each restore point have the blocks and the shard count of every ancestor, and the replay ranks updates with those.
For a ledger that an earlier release has restored, they come from its ancestors' backups in the same archive.

**Cost.** A few bytes per ancestor.

**What remains.** If an earlier release has restored the ledger into another archive, nothing has the old shard count, and the restore still needs the checkpoints.

**Tests.** `conflicting_updates_of_all_ancestors_are_restored_without_checkpoints` and `periods_come_from_the_point_or_else_from_the_backups_of_its_ancestors`.

**Expected failure.** `known_bug_ledger_that_0_5_0_restored_into_another_archive_needs_no_checkpoint` removes the ancestors from the restore points, as 0.5.0 omits them.
