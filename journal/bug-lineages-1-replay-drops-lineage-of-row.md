# lineages-1: A replay mixes two restores of one backup, although the rows show both lineages

Status: partly fixed

**Found by** the tester `lineages`, a model acting as a tester. **Promise:** K9.

**How it showed.** Two restores of one backup each paid 100. `backup replay a.csv a.jsonl b.jsonl` paid 200, with exit code 0. So did `a.jsonl`, followed by `a.jsonl b.jsonl`.

**Cause.** Of the rows with one ID and block, the command kept an arbitrary one, which could lack the lineage or the timestamp. It also compared only the lineages of rows whose IDs were unused.

**Fix.** The row that is kept gets both fields from its duplicates. Rows with different values stay separate, as those of two ledgers. While any row is pending, the lineages of the rows that were already replayed count too.
That includes a row of another lineage that the replay happened to store under its saved block number.

**Failed attempt.** Different values were first an error. That refused a repeat with the ledger's own feed, if the replay had reused a row's block number.

**Tests.** `duplicate_row_does_not_hide_a_lineage_or_a_timestamp` and `lineage_of_a_replayed_row_is_compared` fail without the fix. The tester's script passes with it.

**Cost.** If a consumer has rounded the timestamps in only one copy of a row, and kept their format, the replay needs `--ignore-column timestamp`.

**What remains.** The ledger does not record which lineage it has replayed, so `a.jsonl`, followed by `b.jsonl` alone, applies both: `known_bug_separate_replays_accept_the_rows_of_two_restores`.
The manual requires all files in one run. A fix needs a new record in the configuration, and was not attempted.
