# readers-4: With read ranges, an import of a capture panics, and payees "do not exist"

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A certificate may read only its own account. Its import of a capture aborts with `no entry found for key`, and a payout to an existing account "does not exist". Nothing is applied, and the single commands succeed.

**Cause**, as read. The planner takes an unreadable account for a missing one, and `plan_hold_settlement` indexes the payer without a check.

**Proposed fix**, not tried. Plan an unreadable account with unknown limits, or reject its rows with a message that names the read range.

**Test.** The expected failures `test_capture_from_an_unreadable_payer_does_not_panic` and `test_unreadable_payee_is_not_reported_as_missing`.
