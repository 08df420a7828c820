# An import that equals a serial ledger

The first importer ordered only "credit, then debit", to a depth of 8. Everything else raced.

## Order
- **One row per block** is exact, and takes 200 ms per row.
- **Groups of commuting rows per account** was the first design. It fails on paper: an account that forwards
  each credit alternates sides, so every row starts a group. The old importer needed two stages for that file.
- **Chosen: plan each side of an account alone.** A debit waits for earlier credits only when the margin that is
  already safe runs out, so the forwarding account still needs two stages. A row that file order refuses waits for
  the earlier rows that use up its margin, and holds back the later rows that would restore it. A full cap starts a
  stage.

A property test applies each stage in a random order, interrupts the run, plans the rest again, and compares with a
serial ledger. The same plan is the check's prediction, so the dry run and the real run cannot disagree.

A predicted refusal for a limit is named, and then submitted: a serial ledger would refuse it too. A missing account
or a wrong asset makes the row invalid instead, because the user will correct the row and needs its ID.

## Unreadable accounts
A profile with read ranges knows neither the balance nor the limits of some accounts ([readers-4](bug-readers-4-import-with-read-ranges-panics.md)). Only the last option was built.

- **Reject their rows.** A merchant could then import no payout and no clearing file, although the single commands work.
- **Plan them as unlimited.** Two rows for one payee near its ceiling would race. And after a refused capture, the wrong one of two later payouts could commit.
- **One block per row** for such a profile is exact, and pays 5 rows per second.
- **Chosen: bound the uncertainty.** The rows of an unreadable account get one stage each. A readable account records how much of its margins such rows supply, and its rows share stages while they commit without that part.
  From the first row that needs it, or that is refused, the account's rows get one stage each. A payout or a clearing file with distinct customers has one stage.

## The ledger's rules
The check calls the ledger's own functions for permissions, remainders, expiries, restored allowances and old keys. The limits remain the planner's own, because it needs margins to assign stages, and the executor only decides whole blocks.
`random_files_get_the_outcomes_of_serial_submission` ties them to the real ledger: it imports 30 random rows of every kind, submits the same rows one at a time to equal accounts, and compares the predictions, outcomes, balances and usage, under five profiles.
CI runs 60 seeds, and `MERGELEDGER_IMPORT_SEEDS=0..1000` runs others. 1,200 seeds pass.

It found two wrong predictions in reruns. An invalid settlement became a refusal once later rows had used its remainder, which changed the file's total, so the payee and the asset are now checked first.
And a refusal that the scope hides was predicted as `exceeds_payment`; that prediction now counts as uncertain.

A settlement whose derived ID is [occupied](bug-tenants-1-caller-occupies-a-foreign-settlement-id.md) is found by its key in its parent's list. Read ranges can hide the occupant, so such a profile reads the list of each parent that has a commit.
The search for other spellings does the same ([keys-2](bug-keys-2-respelled-key-with-reassigned-id.md)).

## Accounts
A negative opening balance needs an open overdraft, so no order of create, burn and update keeps other callers out.
`OpenAccount` does all three at once. Effects already stored the balances of new accounts, so no stored format
changed. Exports show it as a mint or a burn, so sums over an export still give the supply.

It uses the ID of the old creation step. Under the old mint's ID, it would be refused as `account_exists` for a row
that 0.1.0 had half applied, and that refusal would use up the ID that the row still needs.
