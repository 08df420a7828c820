# replays-3: The documented repeat cannot unlock a ledger that was restored within a replay

Status: fixed

**Found by** the tester `replays`, a model acting as a tester. **Promise:** K9.

**How it showed.** The repeat with the same files was refused, if a lost block had conflicting updates of one account, or if the rows were those of an earlier restore of the same backup.

**Cause.** The command judged the rows by the new ledger's restore. That lacked the shard count that orders the updates, and counted other blocks as restored, which changed the hash.

**Fix.** The configuration has a record of the ledger's restore. A ledger that inherits a suspension period inherits these records too. While the period is open, it judges rows by the restore of the ledger in which the period began.
The files may also have that ledger's later payments, so one run suffices, and no caller gets in between two. Rows that the new restore discarded still need `--include-discarded`.

**Failed attempt.** Restore points first took the details from the leader's own `restore` file. They were missing from a backup of stopped nodes, from one of a successor that was restored after the period, and if the leader had joined later. That attempt also caused [spills-3](bug-spills-3-later-feed-has-no-update-order.md).

**Tests.** `ledger_that_is_restored_within_a_replay_accepts_the_same_rows` has both kinds of rows. `backup_of_stopped_nodes_within_a_replay_accepts_the_rows_of_an_earlier_restore` fails with the first attempt.
`repeated_replay_orders_the_conflicting_updates_of_each_ledger` also restores from successors. The tester's script passed with the first attempt, and is lost.

**Cost.** About 50 bytes of configuration per restore. A client of 0.3.0 sees each record as a certificate.
