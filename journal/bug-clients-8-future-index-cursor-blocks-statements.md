# clients-8: A `read` token's index cursors of a far future block stall all tokens' statements

Status: fixed

**Found by** the tester `clients`, a model acting as a tester. **Promise:** R3, H7, H10.

**How it showed.** A `read` token sends index cursors of a far future block: all tokens' statements stall.

**Cause.** `list_entries` in `crates/gateway/src/statements.rs` does not pass the cursor's block to `reject_future_block`, as `read_feed` does. It reserves the page
before it waits for the index, and `PageBudget` is one FIFO semaphore without a share per token.

**Fix.** A cursor's block gets the check of `min_block`, and a page's memory is reserved after the wait for the index.

**Test.** [`test_cursors_of_a_future_block_do_not_stall_other_tokens`](../tests/system/test_gateway.py).
Also `reads_of_a_future_block_delay_no_other_read`.

**Scripts.** The script fails on be566a7, and passes with the fix (one run each).

**Without the fix.** The second test gets 503 on be566a7.
