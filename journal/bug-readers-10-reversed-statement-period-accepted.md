# readers-10: A statement accepts a `--from-time` that follows its `--to-block`

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** `account statement` exits with 0, and prints the balance at `--to-block` as the opening balance. The other reversed periods are errors.

**Cause**, as read. `print_statement` caps the start at the closing block, and `check_period` compares only bounds of one type.

**Proposed fix**, not tried. Resolve `--from-time` without the cap, and compare the blocks.

**Test.** The expected failure `test_statement_whose_from_time_follows_its_to_block_is_rejected`.
