# rules-9: A period cap that one block removes and adds again keeps its usage

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** Two updates of one block remove a used daily cap, and set it again. An account that ends with the cap keeps its usage, which neither order gives, and its next debit is `period_cap_exceeded`.

**Cause**, as read. `StagedLimits` keeps only a block's final limits, so `change_limits` runs once. A restore folds updates in the same way.

**Proposed fix**, not tried. Apply `change_limits` per update in both, under a new rules version.

**Test.** The expected failure `test_cap_that_one_block_removes_and_adds_has_no_usage`.
