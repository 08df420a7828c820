# orders-1: The ledger's own feed lets a replay lift a later freeze

Status: fixed

**Found by** the tester `orders`, a model. **Promise:** K9. The fix of [links-1](bug-links-1-repeat-with-other-files-lifts-freeze.md) had brought it back.

**How it showed.** A first run skipped an unfreeze, and the operator then froze the account. A second run with all files and the ledger's own feed lifted the freeze.

**Cause.** An update counted as ordered if the files had its ID, but the ledger's own rows are not ordered.

**Fix.** Only the reproduction of a lost row counts.

**Tests.** `own_feed_does_not_let_a_skipped_update_reverse_a_later_one` fails without the fix. The tester's script passes, in one run.

**Cost.** Such a row must be removed from the files.
