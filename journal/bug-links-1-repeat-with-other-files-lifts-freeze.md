# links-1: A killed replay, repeated with other files, lifts a confirmed freeze

Status: fixed

**Found by** the tester `links`, a model. **Promise:** K9. It remained after the fix of [stalls-2](bug-stalls-2-third-replay-lifts-freeze.md).

**How it showed.** As in stalls-2, but the second run was killed.

**Cause.** Any files with the last replayed block counted as the repeat of the killed run. Both earlier fixes had inferred from blocks which updates the ledger has.

**Fix.** The command asks the ledger instead, which replaces both earlier checks. If a pending update does not follow the last replayed block, it reads the feed since the restore.
The files must have every committed update of that account, except those of suspensions. The existing check of the order then applies.

**Tests.** `separate_replays_do_not_reverse_updates` has this case, and fails without the fix. The scripts of links-1, stalls-2 and ballots-3 pass, once each.

**Cost.** Such a run reads all blocks since the restore.
