# wallet-1: A capture that also credits its payer is refused at the ceiling

Status: open

**Found by** a tester of 0.5.0, which is a model.

**How it showed.** An account had the balance 1,000, the ceiling 1,000 and a hold of 100. A capture of that hold with an extra leg of 5 back to the account
was refused as `ceiling_exceeded`, although the balance would have been 905. A transfer with the same two legs commits.

**Cause.** `PlannedDeltas::add_settlement` nets only the legs after the captured debit. That debit reaches the owner separately, as a `HeldChange` at the end of the block.

**Workaround.** Capture without that leg, and pay it as a transfer afterwards.

**Test.** `test_captured_leg_offsets_a_credit_of_its_payer_at_the_ceiling` is an expected failure.
