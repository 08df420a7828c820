# replays-3: The documented repeat cannot unlock a ledger that was restored within a replay

Status: partly fixed

**Found by** the tester `replays`, a model acting as a tester. **Promise:** K9.

**How it showed.** The repeat with the same files was refused, if a lost block had conflicting updates of one account, or if the rows were those of an earlier restore of the same backup.

**Cause.** The command judged the rows by the new ledger's restore. That lacked the shard count that orders the updates, and counted other blocks as restored, which changed the hash.

**Fix.** A restore point with a suspension period also has the details of its ledger's restore. A ledger that is restored within the period inherits them, and judges rows by them until the period ends.
The files may also have that ledger's later payments, so one run suffices, and no caller gets in between two. Rows that the new restore discarded still need `--include-discarded`.

**Tests.** `ledger_that_is_restored_within_a_replay_accepts_the_same_rows` has both cases. The tester's script passes now, in one run of each variant.

**Cost.** Such restore points are a few hundred bytes larger. The details are missing from a backup of stopped nodes, from one of a successor that was restored after the period, and if the leader joined after the restore.
With either kind of rows, the ledger then stays locked, and another block must be restored:
`known_bug_backup_of_stopped_nodes_within_a_replay_can_refuse_the_same_rows`.
