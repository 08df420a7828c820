# portals-4: `close_account` leaves a reopened account open

Status: fixed

**Found by** the tester `portals`, a model. **Promise:** S9.

**How it showed.** The recipe returned success for an account that had been closed and reopened. That account then paid 500 from its overdraft.

**Cause.** The last update had one key, so it only repeated the first closing's outcome.

**Fix.** Both updates of the recipe use new keys until the account has their limits.

**Tests.** `test_closing_sets_the_limits_of_a_reopened_account` fails without the fix. The tester's script passes, in one run.

**Cost.** One more read per closing. Callers must copy the recipe again.
