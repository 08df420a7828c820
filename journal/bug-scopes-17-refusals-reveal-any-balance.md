# scopes-17: Refusals reveal the balance of an unreadable account

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A token without funds or read access sends transfers of 2^63 - 1 minus a guess. They are `ceiling_exceeded` if the payee's balance is above the guess, and otherwise `insufficient_funds`. Eight batches gave an exact balance, and no money moved. The payee must be in `--credit-accounts`, and its ID below the payer's.

**Cause**, as read. A refusal names the lowest failing key, ordered by account (`executor/src/delta.rs`), and the caller's result is not filtered. The room under a ceiling or a period cap leaks in the same way.

**Proposed fix**, not tried. Under a new rules version, a failing debit takes precedence over a failing credit. A payment whose second leg always fails needs its own remedy.

**Test.** The expected failure `test_refusal_does_not_depend_on_a_hidden_balance`.
