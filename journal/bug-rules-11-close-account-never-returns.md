# rules-11: The recipe `close_account` never returns for an account with a positive floor

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** With the balance 500 and the floor 100, the first sweep moves 400. The recipe then commits a sweep of 0 in every block.

**Cause**, as read. Its loop expects a sweep to empty the account, but it sets `floor=0` only after the loop.

**Proposed fix**, not tried. Lower the floor first, and raise an error when a new sweep moves 0.

**Test.** The expected failure `test_close_account_recipe_ends_for_a_positive_floor`.
