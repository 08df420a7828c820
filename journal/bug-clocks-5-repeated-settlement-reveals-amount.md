# clocks-5: Repeating a settlement key reveals the amount of a hidden payment

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A token in `global` that may read neither account repeats another caller's capture, void or refund, with its key and an empty body. It gets the amount, the settlement's ID and the block, although both lookups are 404. A token with its own namespace gets nothing.

**Cause**, as read. `Scope::check_accounts` leaves a settlement's accounts to `plan_settlement`. `compute_repeat_result` answers a stored ID before that, and knows no scope.

**Proposed fix**, not tried. Check the scope against the stored parent state before the replay.

**Test.** The expected failure `test_repeated_settlement_key_reveals_no_hidden_amount`.
