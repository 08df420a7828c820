# clients-18: After a refusal and `account unfreeze`, the recipe `close_account` can never finish

Status: fixed

**Found by** the tester `clients`, a model acting as a tester. **Promise:** S8, S9.

**How it shows.** The recipe `close_account` is rerun after a refusal and `account unfreeze`, while credits arrive: it can never finish.

**Cause.** In `close_account` of `docs/recipes.md`, the key `close-N-freeze` has committed, so the rerun replays it and freezes nothing. `close-N-payout` then commits once, and no rerun
sweeps a later credit.

**Fix.** The recipe takes a new key for the freeze while the account is not frozen, and for the payout while it has a balance. The first keys are unchanged. An overdrawn account is refused with `balance_outside_limits`, and closes after an unfreeze and its repayment.

**Tests.** `test_closing_finishes_after_an_unfreeze_and_a_later_credit`. The script fails on be566a7 and passes now.

**Cost.** Three more reads per closing.

**Without the fix.** The test fails with the recipe of be566a7.
