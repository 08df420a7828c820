# ballots-3: Two replays in reverse order lift a confirmed freeze

Status: fixed

**Found by** the tester `ballots`, a model. **Promise:** K9. 0.3.0 has it too.

**How it showed.** The later of two files was replayed first. Both runs succeeded, the earlier unfreeze overrode the freeze, and the account paid 500.

**Cause.** A run ordered only the updates of its own files.

**Fix.** An update through the last [replayed block](bug-lineages-1-replay-drops-lineage-of-row.md#separate-runs) needs the earlier runs' files too. The existing check then rejects a reversal.
The run recognizes those files by their last block, and cannot tell that rows before it are missing, as in any replay.

**Tests.** `separate_replays_do_not_reverse_updates` fails without the fix. The tester's script passes, in one run.

**Cost.** None.
