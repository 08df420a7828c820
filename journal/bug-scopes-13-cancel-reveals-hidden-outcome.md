# scopes-13: A cancel returns the outcomes that read ranges hide

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A token in `global` with read ranges cancels IDs of other callers, whose lookups are 404. It gets a sweep's amount, and a refusal's reason and account. A token with its own namespace gets nothing.

**Cause**, as read. A cancel passes every range check, and `compute_repeat_result` returns the stored outcome unfiltered.

**Proposed fix**, not tried. Remove `amount`, `reason` and `account` from a replayed outcome whose record the scope cannot read.

**Test.** The expected failure `test_cancel_reveals_no_hidden_outcome`.
