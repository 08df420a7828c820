# lineages-1: A replay mixes two restores of one backup, although the rows show both lineages

Status: fixed

**Found by** the tester `lineages`, a model acting as a tester. **Promise:** K9.

**How it showed.** Two restores of one backup each paid 100. `backup replay a.csv a.jsonl b.jsonl` paid 200, with exit code 0. So did `a.jsonl`, followed by `a.jsonl b.jsonl`.

**Cause.** Of the rows with one ID and block, the command kept an arbitrary one, which could lack the lineage or the timestamp. It also compared only the lineages of rows whose IDs were unused.

**Fix.** The row that is kept gets both fields from its duplicates. Rows with different values stay separate, as those of two ledgers. While any row is pending, the lineages of the rows that were already replayed count too.
That includes a row of another lineage that the replay happened to store under its saved block number.

**Failed attempt.** Different values were first an error. That refused a repeat with the ledger's own feed, if the replay had reused a row's block number.

**Tests.** `duplicate_row_does_not_hide_a_lineage_or_a_timestamp` and `lineage_of_a_replayed_row_is_compared` fail without the fix. The tester's script passes with it.

**Cost.** If a consumer has rounded the timestamps in only one copy of a row, and kept their format, the replay needs `--ignore-column timestamp`.

## Separate runs

That fix still applied `a.jsonl`, followed by `b.jsonl` alone, because the ledger did not record what it had replayed. The same held for the lost rows of a ledger, and those of a successor that never replayed them.

**Fix.** Before it submits anything, a run stores the block, lineage and timestamp of its last pending row in the configuration, with the command that sets the lock.
A later run applies the checks of a single run to that row and its own pending ones. Shared block numbers are always an error. Any other change of ledger needs `--include-discarded`, unless the files show that the later ledger replayed the earlier rows.

The record is not inherited by a restore, which compares rows with the restored lineage instead. A run that continues its origin's replay records nothing, so that the origin's feed can follow ([lineages-2](bug-lineages-2-repeat-refuses-later-feed.md)).

**Tests.** `separate_replays_reject_the_rows_of_two_restores` and `separate_replays_reject_a_successor_that_did_not_replay_its_origin` fail without the comparison.

**Cost.** One more command per replay. A run that is killed before its first submission also binds the ledger to its rows' ledger.
The tester `ballots`, a model, mixed no ledgers in 16 sequences of runs. Two legitimate sequences now need `--include-discarded`.
