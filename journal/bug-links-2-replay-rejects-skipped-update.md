# links-2: A replay with all files is rejected after a partial one

Status: fixed

**Found by** the tester `links`, a model. **Promise:** K9. No release has it: the fixes of ballots-3 and stalls-2 caused it.

**How it showed.** A replay was killed, and a run with only its first file unlocked the ledger. The full repeat was then rejected, so its rows needed a new restore.

**Cause.** Every update before the last replayed block was an error, also one that reversed nothing.

**Fix.** That of [links-1](bug-links-1-repeat-with-other-files-lifts-freeze.md). A run with fewer files still unlocks the ledger, as `--skip` does, unless limits may be suspended.

**Tests.** `later_replay_adds_a_skipped_update` fails without the fix. The tester's script passes, in one run.

**Cost.** That of links-1.
