# clients-2: A `read` token's reads of a future block stall all tokens' reads and refunds at a gateway

Status: not reached

**Found by** the tester `clients`, a model acting as a tester. **Promise:** H10.

**How it shows.** A `read` token reads many accounts at a future block: all tokens' reads and refunds stall at that gateway.

**Suspected cause,** from reading the code. `Link::find_sendable_task` in `crates/client/src/core/link.rs` sends no read while `in_flight_count >= MAX_READ_KEY_COUNT` (16,384).
Reads that only wait at the node for their block count as in flight, so seven requests fill the window. All tokens share one
FIFO queue of reads: `Task::get_caller` in `core/task.rs` distinguishes callers only for batches.

**Test.** [`test_reads_of_a_future_block_do_not_stall_other_tokens`](../tests/known_bugs/test_gateway.py), an expected failure.
