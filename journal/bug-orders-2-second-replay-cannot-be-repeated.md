# orders-2: A killed second replay cannot be repeated

Status: fixed

**Found by** the tester `orders`, a model. **Promise:** K9. No release has it: the fix of links-1 caused it.

**How it showed.** Two files updated one account. The second file's run was killed in a suspension. Its repeat was rejected with the same files and with all files, so the ledger stayed locked.

**Cause.** The killed run had advanced the last replayed row, so its own updates counted as earlier ones.

**Fix.** A run with the interrupted run's hash skips that check. Since [orders-3](bug-orders-3-suspension-overwrites-added-update.md), the hash covers the updates.

**Tests.** `interrupted_second_replay_is_repeated_with_its_own_files` fails without the fix. The tester's script passes, in one run.

**Cost.** Without a suspension there is no hash, so such a repeat still needs the first run's files too. Its error says so.
