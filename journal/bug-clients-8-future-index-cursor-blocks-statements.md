# clients-8: A `read` token's index cursors of a far future block stall all tokens' statements

Status: not reached

**Found by** the tester `clients`, a model acting as a tester. **Promise:** R3, H7, H10.

**How it shows.** A `read` token sends index cursors of a far future block: all tokens' statements stall.

**Suspected cause,** from reading the code. `list_entries` in `crates/gateway/src/statements.rs` does not pass the cursor's block to `reject_future_block`, as `read_feed` does. It reserves the page
before it waits for the index, and `PageBudget` is one FIFO semaphore without a share per token.

**Test.** [`test_cursors_of_a_future_block_do_not_stall_other_tokens`](../tests/known_bugs/test_gateway.py), an expected failure.
