# wallet-1: A capture that also credits its payer is refused at the ceiling

Status: fixed

**Found by** a tester of 0.5.0, which is a model.

**How it showed.** An account had the balance 1,000, the ceiling 1,000 and a hold of 100. A capture of that hold with an extra leg of 5 back to the account
was refused as `ceiling_exceeded`, although the balance would have been 905. A transfer with the same two legs commits.

**Cause.** `PlannedDeltas::add_settlement` nets only the legs after the captured debit. That debit reaches the owner separately, as a `HeldChange` at the end of the block.

**Why netting at the requester is not enough** (from the code, not run). The owner computes the used headroom from gross amounts, without the `HeldChange`.
The extra credit would make the unused allowance negative, so `check_divided_accounts` would fail on every row, instead of one capture being refused.

**Fix.** The requester nets the captured leg against the payer's credit, and sends the netted part as a demand of the kind `Offset`. It is reserved, renewed and released like
any other, so no message has a new field. The owner subtracts it from the usage of the ceiling, and from nothing else.
Counting it as a gross debit was the alternative. The cap per block, the period caps and the independent check of the new balance would each have needed a correction.

**Tests.** `test_captured_leg_offsets_a_credit_of_its_payer_at_the_ceiling` and `captured_leg_offsets_only_its_own_credits_of_the_payer`.
