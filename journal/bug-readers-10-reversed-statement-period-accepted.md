# readers-10: A statement accepts a `--from-time` that follows its `--to-block`

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** `account statement` exits with 0, and prints the balance at `--to-block` as the opening balance. The other reversed periods are errors.

**Cause.** `print_statement` caps the start at the closing block, and `check_period` compares only bounds of one type.

**Fix.** A statement resolves `--from-time` by itself, and fails if an operation precedes it after `--to-block`. A list of entries was empty for both mixed forms. An empty first page now checks for an operation that is after the end and before the start, at the cost of up to three more queries.

**Tests.** `test_statement_whose_from_time_follows_its_to_block_is_rejected` and `test_entries_of_a_reversed_period_of_a_time_and_a_block_are_rejected`, which fail without the fixes.
