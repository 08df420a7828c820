# newcomer-2: Importing `export balances` makes held funds spendable

Status: fixed

**Found by** the tester `newcomer`, a model. **Promise:** I8, I10, HO1.

**How it showed.** An account with 10,000, of which 8,000 were held, was exported and imported into another ledger. It then spent all 10,000.

**Cause.** `held` was among the export's columns that an import ignores.

**Fix.** It is a column of an accounts file, and a row is invalid unless it is 0 or empty. The message names the restore, which keeps holds, and `--ignore-column held`.

**Cost.** Resuming such an import of 0.5.0 needs that option.

**Test.** `exported_account_with_held_funds_is_invalid`, for CSV and JSON Lines.
