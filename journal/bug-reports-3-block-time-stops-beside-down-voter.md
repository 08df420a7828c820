# reports-3: Block time stops while one voter is down, if another voter's clock is behind

Status: partly fixed

**Found by** the tester `reports`, a model acting as a tester. **Promise:** L14.

**How it showed.** One of three voters had a clock that was 10 minutes behind. Ten seconds after another voter stopped, block time stopped.

**Cause.** The leader discarded the absent voter's sample, and took the lower of two clocks.

**Fix.** That of [core-1](bug-core-1-row-clock-freezes-block-time.md): the absent voter counts as the extrapolated block time, which sides with the clock that has not jumped.
Keeping old samples was rejected, because a new leader has none, and a wrong sample would vote for good.

**Test.** `block_time_ignores_a_clock_that_is_behind_on_one_of_two_surviving_voters` failed without the fix. It covers a wrong follower, a wrong leader and a new leader.

**Script.** It showed the bug on be566a7 (one run), and passes 3 of 3 now.

**Cost.** None.

**What remains.** If the sequencer also recovers in that state, the new generation has only two clocks that disagree, and cannot tell which is wrong. The later one could move
block time ahead for good. So it continues from the last block at the real rate, and is early by the length of the outage until the absent voter is back or the clock is corrected.
`known_bug_block_time_is_right_after_a_recovery_with_two_clocks_that_disagree` is the expected failure.
