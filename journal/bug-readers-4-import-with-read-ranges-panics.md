# readers-4: With read ranges, an import of a capture panics, and payees "do not exist"

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** A certificate may read only its own account. Its import of a capture aborts with `no entry found for key`, and a payout to an existing account "does not exist". Nothing is applied, and the single commands succeed.

**Cause.** The planner takes an unreadable account for a missing one, and `plan_hold_settlement` indexes the payer without a check.

**Fix.** The planner plans only the readable side of a row, and orders the rest conservatively: see [import-order](import-order.md#unreadable-accounts). The report counts the rows whose predictions depend on an unreadable account.
A rerun also compared a row with a stored record from which the scope had removed legs or amounts, and predicted `id_conflict`. The row now passes the same filter first.

**Cost.** The rows of one unreadable account take one block each. A mistyped unreadable payee uses up its row's ID, because an unreadable account must look like a missing one.

**Tests.** `test_capture_from_an_unreadable_payer_does_not_panic`, `test_unreadable_payee_is_not_reported_as_missing`, `payouts_to_unreadable_accounts_share_a_stage_while_the_funds_suffice` and `random_files_get_the_outcomes_of_serial_submission`. The tester's script shows the bug on 0.5.0, and passes.
