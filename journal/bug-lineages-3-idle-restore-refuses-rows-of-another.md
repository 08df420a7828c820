# lineages-3: The backup of a restore without operations refuses the rows of another restore

Status: fixed

**Found by** the tester `lineages`, a model acting as a tester. **Promise:** K9.

**How it showed.** Restore A paid, and was lost without a restore point. Restore B of the same backup wrote one, and was lost without an operation. The next restore chose B's backup, and its replay refused A's rows.

**Cause.** The fix of [backup-12](bug-backup-12-second-restore-reuses-block-numbers.md) compared the rows with B's lineage, although B had no outcome that they could contradict.

**Fix.** If the lineages conflict, the command reads B's restored blocks up to the first operation. Without one, it ignores B's lineage. It then also refuses conflicting updates in one block, because B's shard count does not order A's.
The error for two lineages now names `--lineage`.

**Tests.** `rows_of_one_restore_continue_the_backup_of_another_that_decided_nothing` fails without the fix. The tester's script passes with it.

**Cost.** One read of the feed before such a refusal.

**Limit.** As before backup-12, a row of A is refused if B's backup has reached its block number. That case needs a restore of the origin with `--lineage`.
