# clocks-9: An import predicts expiries by the command's clock

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** The command's clock is two hours wrong. If it is ahead, the capture of an open hold "will be refused as hold_expired", which blocks the file. If it is behind, a hold whose `expires_at` has passed is submitted, and its refusal uses up its ID.

**Cause.** The planner's `get_time_micros` reads `SystemTime`.

**Fix.** Each window uses the time of the block that it read, or of a later cut. A hold that is due counts as expired for voids and refunds too, through `ParentState::expire_if_due`.
`LedgerClock` was not used: it follows the command's clock as far as one node's agrees, and both can be on one machine.

**Cost.** One status request per window.

**Tests.** `test_open_hold_is_captured_by_a_command_whose_clock_is_ahead` and `test_expired_hold_is_not_submitted_by_a_command_whose_clock_is_behind`. The tester's script shows the bug on 0.5.0, and passes.
