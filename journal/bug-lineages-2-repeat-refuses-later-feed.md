# lineages-2: A repeated replay of an earlier restore's rows refuses the later feed

Status: fixed

**Found by** the tester `lineages`, a model acting as a tester. **Promise:** K9.

**How it showed.** Restore B replayed the rows of restore A of the same backup, and then paid. A ledger was restored from a block within that replay.
The documented repeat, with A's rows, B's feed and `--include-discarded`, was refused as "an interrupted replay of other rows". It submitted nothing, and the ledger stayed locked.

**Cause.** The fix of [replays-3](bug-replays-3-advised-repeat-cannot-unlock.md) separates the replayed rows from the later feed at B's base block. A's rows are above that block too, and share B's block numbers.

**Failed attempt.** The hash omitted the rows with B's lineage. It then matched, but the checks for two ledgers with the same block numbers refused the tester's files.
They cannot be skipped: the plan orders rows by block, so it would interleave both ledgers. B's rows cannot simply be renumbered either, because the order of updates and the IDs of suspensions derive from the block.
A fix must order rows by ledger and block throughout the plan.

**Test.** `known_bug_repeat_with_the_rows_of_an_earlier_restore_refuses_the_later_feed` is the expected failure.

**What remains.** Two runs reproduce all outcomes, the first with A's rows and the second with B's feed: `backup_of_stopped_nodes_within_a_replay_accepts_the_rows_of_an_earlier_restore`.
The ledger is unlocked between them, so the operator must keep callers stopped. The manual now says so.

**In 0.5.0.** `backup replay` is deleted, and [tails](tails.md) replace it.
