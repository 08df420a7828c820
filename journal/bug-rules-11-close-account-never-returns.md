# rules-11: The recipe `close_account` never returns for an account with a positive floor

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** With the balance 500 and the floor 100, the first sweep moves 400. The recipe then commits a sweep of 0 in every block.

**Cause.** Its loop expects a sweep to empty the account, but it sets `floor=0` only after the loop.

**Fix.** The recipe lowers a positive floor first, and raises an error when a new sweep moves nothing of an available balance, as beside a payout account's ceiling.

**Test.** `test_close_account_recipe_ends_beside_a_floor_or_a_ceiling`, which fails without the fix.
