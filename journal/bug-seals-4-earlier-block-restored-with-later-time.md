# seals-4: `--to-block` restores an earlier block with the time of the newest one

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** The clocks were 40 days ahead for a few seconds. A restore of a block before the jump starts 40 days ahead: an open hold expires, the daily usage is 0, and block time stands still. Assets that were created after that block are restored too.

**Cause**, as read. `backup/src/plan.rs` takes `Origin::timestamp_micros` and the assets from the newest point, whatever `restored_block` is.

**Proposed fix**, not tried. Use the time of the last non-empty block through `restored_block`, and omit later assets.

**Test.** The expected failure `test_restore_of_a_block_before_a_clock_jump_has_that_block_time`. It does not check the assets.
