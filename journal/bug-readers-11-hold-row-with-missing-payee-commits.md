# readers-11: An imported hold whose payee is missing or has another asset commits

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** A `hold` row has a mistyped `to`. It commits instead of being invalid, so its ID is used, and the funds are held for a payee that cannot be paid.

**Cause.** `iter_accounts` yields only the hold's payer, and the ledger does not check a hold's payee either.

**Fix.** The check reads the payee, and treats it like that of a transfer. The totals have a column `HELD`, and the refund of a hold no longer counts as transferred.

**Cost.** One more account per hold is read. A file can no longer bind a hold to an account that is created later.

**Tests.** `test_hold_with_a_missing_payee_keeps_its_id_unused` and `random_files_get_the_outcomes_of_serial_submission`. The tester's script shows the bug on 0.5.0, and passes.
