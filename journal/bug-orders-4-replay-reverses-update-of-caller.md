# orders-4: A replay into an unlocked ledger lifts a newer freeze

Status: fixed

**Found by** the tester `orders`, a model. **Promise:** K9.

**How it showed.** After `--skip` or a partial replay, a caller froze an account. A later replay applied a lost unfreeze, with exit code 0.

**Cause.** The check of [links-1](bug-links-1-repeat-with-other-files-lifts-freeze.md) ran only for updates before the last replayed row.

**Fix.** It runs for every pending update, in every run.

**Tests.** `first_replay_does_not_reverse_an_update_of_a_caller` fails without the fix. The tester's script passes, in one run.

**Cost.** A replay with an update reads all blocks since the restore. Separate runs that update one account need each other's files, also in the right order.
