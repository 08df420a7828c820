# readers-15: An import's check reports a committed refund of 0.4.0 as "will be refused"

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** A file repeats a refund, with its key, that 0.4.0 committed. If the remainder is below its amount, the check predicts `exceeds_payment`, and blocks the file. `payment refund` reports the earlier submission.

**Cause.** `read_operations` looks up only the settlement ID of 0.5.0. The earlier key is resolved only during the submission, so the planner counts the refund twice.

**Fix.** For a parent from before 0.5.0, the check reads its old settlements, and matches the row with `LegacyChain::check_settlement`, the function that nodes use. The row is then a repeat or an `id_conflict`.

**Cost.** One more read for each such parent.

**Tests.** `test_refund_that_0_4_0_committed_is_not_predicted_as_refused`, which also checks the conflict.
