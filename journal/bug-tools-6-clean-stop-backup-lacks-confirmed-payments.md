# tools-6: After SIGTERM to all nodes, a backup of all their directories lacks confirmed payments

Status: fixed

**Found by** the tester of the operator's tools, a model acting as a tester.

**How it showed.** All nodes got SIGTERM under load. A backup of all their directories ended one block before the last confirmed one.

**Cause.** A block is answered before its effects are logged, and a backup of stopped nodes read only logged effects.

**Fix.** The command executes the later cuts of the sequencer's log, with all shards in one process. It takes each stream's entries from any directory, and
compares its effects with every logged copy. It has no index, so it checks IDs by reading the blocks of the ID window. A first change had only added a warning.

A voter logs the commit of a cut with its next entry, so its last cut never appears committed. That cut is executed only if the directories have intact logs of
a majority of the voters. The most recent of those has every committed entry, so no other cut can have given that block an outcome.

A voter that stops cleanly now also stores which entries it knows to be committed, so one row can execute that cut too. Raft's own index lags on a follower, so the
voter uses the feed's, if its own entries lead to exactly the feed's state.

**Tests.** `clean_stop_stores_the_commit_of_the_last_cut` fails without that record. `backup_of_a_majority_of_voters_has_the_answered_block_without_logged_effects` uses the killed cluster of 0.1.0, and fails without the fix.
`test_backup_after_a_clean_stop_has_every_confirmed_payment`, which is the tester's case, passed its 12 stops in one run.

Eight stops of six nodes under load, with a backup of each row, gave 5 warnings in 24 backups without the commit record, and 1 with it. None of these lacked a confirmed block.

**Cost.** If a cut must be executed, all accounts are in memory at once, and each shard is loaded twice.

**What remains.** With a minority of the voters, as in one row, the backup can still lack the last block after a kill, or if the other rows stopped later. The command warns if the log has that cut:
`known_bug_backup_of_a_minority_of_voters_lacks_the_last_answered_block`. No reader of those directories can fix that. The other voters can commit a cut that this
one never received. And its files are the same whether its last cut was committed or replaced by a later leader, in which case executing it would contradict confirmed outcomes.

**Rejected.** Failing by default without a majority of the voters. That is the only default that never lacks a block, but one surviving row is what the command is for,
and programs that follow the documents of 0.3.0 pass one row.

**In 0.5.0.** A row that stopped early shows no later block, so it gave no warning either. The backup now fails, before it writes, unless the directories have a majority of the voters and of
each shard, and compute every cut. `--accept-loss-after` with the exact block overrides that. It costs the backup of one row a second command.
The test is `backup_of_a_row_that_stopped_early_needs_the_accepted_block`.
