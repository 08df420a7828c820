# stalls-2: A third replay lifts a confirmed freeze

Status: fixed

**Found by** the tester `stalls`, a model. **Promise:** K9. It remained after the fix of [ballots-3](bug-ballots-3-replays-in-reverse-order-lift-freeze.md).

**How it showed.** File 1 had an unfreeze, file 2 a freeze, and file 3 a payment. Replays of 2, of 3, and of 1 and 3 all succeeded, and the account paid.

**Cause.** A row of the last replayed block counted as proof that the run had all earlier files.

**Fix.** After a finished replay, an update before its last block is always an error. Only the repeat of an interrupted run may have one, and the manual requires the same files for that.

**Tests.** `separate_replays_do_not_reverse_updates` has this case, and fails without the fix. The tester's script passes, in one run.

**Cost.** An account update that a finished replay has skipped needed a new restore, until the fix of [links-1](bug-links-1-repeat-with-other-files-lifts-freeze.md) replaced this one.
