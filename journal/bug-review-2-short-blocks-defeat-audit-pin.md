# review-2: With short blocks, `audit` and `export balances` never start from a distant machine

Status: fixed

**Found by** the tester `review`, a model acting as a tester. **Promise:** O10, I10, C7.

**How it shows.** Two round trips to the cluster take over 8 blocks: `audit` and `export balances` never start.

**Cause.** `PinnedBlock::acquire` in `crates/client/src/pin.rs` gets the current block, then fetches the configuration (`try_acquire`), and then pins exactly that block.
About two round trips pass between the leader's choice of the block and the arrival of the pin. A replica keeps only `READABLE_BLOCK_COUNT` = 8 earlier blocks
(`crates/executor/src/lib.rs`), which is 40 ms at an interval of 5 ms. Every retry repeats the same steps, and fails in the same way.

`Reads::restart_calls` (`crates/client/src/core/reads.rs`) handles this case for snapshot reads, by aiming one block later at each restart. The pin does not.

**Fix.** If any replica is past the block, the client selects a future one, and doubles that lead up to 2 s.

**Tests.** `audit_pins_a_future_block_if_the_current_one_expires_in_transit`. The script fails on be566a7 and passes now.

**Cost.** A few round trips for a distant client.

**Without the fix.** The test fails with `ShardUnavailable`.
