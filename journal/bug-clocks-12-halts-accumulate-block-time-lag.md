# clocks-12: With one voter down and one clock behind, each halt delays block time

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** Of three voters, one is down, and one has a clock that is ten minutes behind. After six pauses of 4 s, block time stayed 18.7 s behind, and a hold was captured 8 s after its expiry. Midnight resets are equally late.

**Cause**, as read. A follower records a cut's time as current when it applies the cut, even after a pause. As the next leader, it counts the silent voter with that old extrapolation, which is then the median.

**Proposed fix**, not tried. `record_block_time` keeps the later of the old and the new sample.

**Test.** The expected failure `test_block_time_recovers_from_pauses_with_one_voter_down_and_one_clock_behind`. It pauses the follower. A first version paused both voters in turn, and missed the bug in one run of nine.
