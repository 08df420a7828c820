# readers-11: An imported hold whose payee is missing or has another asset commits

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A `hold` row has a mistyped `to`. It commits instead of being invalid, so its ID is used, and the funds are held for a payee that cannot be paid.

**Cause**, as read. `iter_accounts` yields only the hold's payer, and the ledger does not check a hold's payee either.

**Proposed fix**, not tried. Read the payee with the window's accounts, and pass it through `check_account`.

**Test.** The expected failure `test_hold_with_a_missing_payee_keeps_its_id_unused`.
