# clocks-9: An import predicts expiries by the command's clock

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** The command's clock is two hours wrong. If it is ahead, the capture of an open hold "will be refused as hold_expired", which blocks the file. If it is behind, a hold whose `expires_at` has passed is submitted, and its refusal uses up its ID.

**Cause**, as read. The planner's `get_time_micros` reads `SystemTime`.

**Proposed fix**, not tried. Use block time.

**Test.** The expected failures `test_open_hold_is_captured_by_a_command_whose_clock_is_ahead` and `test_expired_hold_is_not_submitted_by_a_command_whose_clock_is_behind`.
