# orders-2: A killed second replay cannot be repeated

Status: fixed

**Found by** the tester `orders`, a model. **Promise:** K9. No release has it: the fix of links-1 caused it.

**How it showed.** Two files updated one account. The second file's run was killed in a suspension. Its repeat was rejected with the same files and with all files, so the ledger stayed locked.

**Cause.** The killed run had advanced the last replayed row, so its own updates counted as earlier ones.

**Fix.** A run with the interrupted run's hash skips that check. Since [orders-3](bug-orders-3-suspension-overwrites-added-update.md), the hash covers the updates.

**Tests.** `interrupted_second_replay_is_repeated_with_its_own_files` fails without the fix. The tester's script passes, in one run.

**Cost.** None. Since [orders-4](bug-orders-4-replay-reverses-update-of-caller.md), a second run without the first file is rejected before it starts, and the test requires that too.
The tester's script now ends at that rejection. So does its variant without a suspension, orders-5.
