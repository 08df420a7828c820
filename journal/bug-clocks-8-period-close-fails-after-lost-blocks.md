# clocks-8: The period close fails on lost blocks that precede its period

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** Blocks of shard 1 are declared lost before the period, and shard 0 has no operation between the loss and the period's start. `export balances --from-time` fails for good, although the period is intact.

**Cause.** `find_preceding_block` searches only shard 0, and `sum_blocks` reads every shard from that block, across the loss.

**Fix.** If the sum meets lost blocks, the command searches all shards for a block between the loss and the period, and sums again from there. Without one, the loss may be within the period, and stays an error.

**Cost.** None without a loss.

**Test.** The former expected failure `test_period_that_starts_after_lost_blocks_closes`.
