# readers-15: An import's check reports a committed refund of 0.4.0 as "will be refused"

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A file repeats a refund, with its key, that 0.4.0 committed. If the remainder is below its amount, the check predicts `exceeds_payment`, and blocks the file. `payment refund` reports the earlier submission.

**Cause**, as read. `read_operations` looks up only the settlement ID of 0.5.0. The earlier key is resolved only during the submission, so the planner counts the refund twice.

**Proposed fix**, not tried. Match each row's key against the parent's earlier settlements in the check.

**Test.** The expected failure `test_refund_that_0_4_0_committed_is_not_predicted_as_refused`.
