# connectors-5: `account statement` lists entries from before its period, and rejects a valid period

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** X3, X7.

**How it showed.** A statement's period starts in the future, or has no operations: `account statement` lists earlier entries, or rejects the period.

**Cause.** `crates/cli/src/commands/statement.rs`, `print_statement`, derives the first block as `opening.block + 1`, and then drops the caller's bounds.

1. `resolve_period` (`crates/indexer/src/queries.rs`) clamps `opening.block` to the indexed block. Every block that is indexed between the queries for the opening and the closing balance is then printed.
2. For a time, `closing.block` is the last *non-empty* block before it, but `opening.block` is N - 1 even if that block is empty.

**Fix.** The closing balance is read first, and its block bounds the opening balance. A start after that block is valid if the feed has only empty blocks in between. A later `--from-block` fails before any output.

**Test.** [`test_statement_with_a_future_start_has_no_earlier_entry`](../tests/system/test_index.py), [`test_statement_accepts_a_period_without_operations`](../tests/system/test_index.py).
Also `statement_of_a_period_without_operations_is_empty`.

**Scripts.** The script fails on be566a7, and passes with the fix (one run each).

**Without the fix.** All three tests fail on be566a7.
