# storage-2: With IDs from two counters, each new payment searches every block of history

Status: fixed

**Found by** the tester `storage`, a model acting as a tester. **Promise:** B12, F20.

**How it showed.** One counter numbered 20% of the payments, and a higher one the others. After a minute, most of a batch of 100,000 new IDs of the first timed out.

**Cause.** A block's dense range had every ID within a fixed distance of its median, so it spanned both counters, and every future ID of the lower one. The limit on overlapping ranges looked only at the median, and only at the last 64 ranges.

**Fix.** Where IDs are not near the block's time, the window is eight times the narrowest half of the sample, which lies within one counter. The others go to the index. A block also gets no range if its median is in the ranges of 24 segments, which covers prefixes that recur too rarely for the last 64 ranges.

**Failed attempt.** Clipping the window at the ends of recent ranges bounded the growth, but each start of a node stored 49 wide ranges first. The script's batch then took 9.4 s.

**Tests.** `minority_counter_does_not_search_all_history` and `constant_prefix_of_occasional_blocks_does_not_search_all_history` count disk reads, which grow fourfold without the fix. The script's last batch now takes 0.6 s, as its control does.

**Cost.** IDs outside the narrower window take 15 bytes each in the index. Blocks that an older release has stored keep their wide ranges.
