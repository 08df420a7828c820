# orders-6: An update that an earlier restore skipped reverses a restored one

Status: fixed

**Found by** the tester `orders`, a model. **Promise:** K9.

**How it showed.** A replay skipped an unfreeze, and applied the later freeze. That ledger was restored again. A replay of both with `--include-discarded` lifted the freeze.

**Cause.** The check of [orders-4](bug-orders-4-replay-reverses-update-of-caller.md) read only the blocks since the last restore.

**Fix.** It starts at the first pending update's block, if that is earlier.

**Tests.** `update_that_an_earlier_restore_skipped_does_not_reverse_a_restored_one` fails without the fix. The tester's script passes, in one run.

**Cost.** Such a replay reads the restored blocks from that one on.
