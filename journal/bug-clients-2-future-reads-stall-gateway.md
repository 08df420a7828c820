# clients-2: A `read` token's reads of a future block stall all tokens' reads and refunds at a gateway

Status: fixed

**Found by** the tester `clients`, a model acting as a tester. **Promise:** H10.

**How it shows.** A `read` token reads many accounts at a future block: all tokens' reads and refunds stall at that gateway.

**Cause.** `Link::find_sendable_task` in `crates/client/src/core/link.rs` sends no read while `in_flight_count >= MAX_READ_KEY_COUNT` (16,384).
Reads that only wait at the node for their block count as in flight, so seven requests fill the window. All tokens share one
FIFO queue of reads: `Task::get_caller` in `core/task.rs` distinguishes callers only for batches.

**Fix.** A read whose minimum block is not known to be finished first waits with a query without keys (`Reads::start_block_waits`), outside the
window. Its keys are sent only when the block exists, so they do not fill the node's queue either.

**Tests.** `reads_of_a_future_block_do_not_occupy_the_window` and `test_reads_of_a_future_block_do_not_stall_other_tokens`.

**Runs.** `reproduce`, once each: the median refund took 3.5 s on 0.3.0, and 0.2 s now. The variant with 180 Rust clients was not run.

**Cost.** One more round trip to a node for a `min_block` that the client has not seen.

**What remains.** From the code: a Rust client of 0.3.0 can still fill a node's queue with waiting keys, and reads that can run are sent in arrival order, not by caller.

**Without the fix.** The client's test fails.
