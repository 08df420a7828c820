# wallet-1: A capture that also credits its payer is refused at the ceiling

Status: open

**Found by** a tester of 0.5.0, which is a model.

**How it showed.** An account had the balance 1,000, the ceiling 1,000 and a hold of 100. A capture of that hold with an extra leg of 5 back to the account
was refused as `ceiling_exceeded`, although the balance would have been 905. A transfer with the same two legs commits.

**Cause.** `PlannedDeltas::add_settlement` nets only the legs after the captured debit. That debit reaches the owner separately, as a `HeldChange` at the end of the block.

**Why netting at the requester is not enough** (from the code, not run). The owner computes the used headroom from gross amounts, without the `HeldChange`.
The extra credit would make the unused allowance negative, so `check_divided_accounts` would fail on every row, instead of one capture being refused.
A fix must give the owner the offset part of the captured amount with the demand, for the ceiling only, and take it back with a release. That changes the demand format, division and sweeps.

**Workaround.** Capture without that leg, and pay it as a transfer afterwards.

**Test.** `test_captured_leg_offsets_a_credit_of_its_payer_at_the_ceiling` is an expected failure.
