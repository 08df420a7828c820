# clients-18: After a refusal and `account unfreeze`, the recipe `close_account` can never finish

Status: not reached

**Found by** the tester `clients`, a model acting as a tester. **Promise:** S8, S9.

**How it shows.** The recipe `close_account` is rerun after a refusal and `account unfreeze`, while credits arrive: it can never finish.

**Suspected cause,** from reading the code. In `close_account` of `docs/recipes.md`, the key `close-N-freeze` has committed, so the rerun replays it and freezes nothing. `close-N-payout` then commits once, and no rerun
sweeps a later credit.

**Test.** [`test_close_account_finishes_after_a_refusal_and_an_unfreeze`](../tests/known_bugs/test_python_client.py), an expected failure.
