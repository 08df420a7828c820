# clocks-11: A leader change after `cluster set` moves block time ahead

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** All clocks are correct, and `block_interval` is 10 s. The leader stops just after `cluster set --min-block-interval`. Block time was 9.3 s ahead, and a hold of 8 s expired after 0.5 s. The lead is at most one `block_interval`.

**Cause.** The first block after the change must be in a later window. A new leader cuts after `FIRST_CUT_DELAY`, and `poll_cut` raises the timestamp to that window's start. The first block after a restore has the same path.

**Fix.** A cut that needs a new window waits while that window starts over 1 s after the voters' time, unless block time is ahead already. That can delay one block by up to a `block_interval`.

**Test.** `test_new_leader_keeps_block_time_after_a_change_of_min_block_interval`, which fails without the fix.
