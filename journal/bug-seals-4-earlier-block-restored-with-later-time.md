# seals-4: `--to-block` restores an earlier block with the time of the newest one

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** The clocks were 40 days ahead for a few seconds. A restore of a block before the jump starts 40 days ahead: an open hold expires, the daily usage is 0, and block time stands still. Assets that were created after that block are restored too.

**Cause.** `backup/src/plan.rs` takes `Origin::timestamp_micros` and the assets from the newest point, whatever `restored_block` is.

**Fix.** With `--to-block`, the ledger starts with the time of the last non-empty block through that block, and with the assets that the block knows.
Without it, both stay those of the newest point, so block time does not fall below that of the old ledger's empty blocks.

**Limit.** If that last block may be in an unreadable object or among lost blocks, its time is unknown, and the newest time is the only safe bound.

**Cost.** The command reads about one more history object per shard.

**Test.** The former expected failure `test_restore_of_a_block_before_a_clock_jump_has_that_block_time`, which now also checks the assets.
