# reports-3: Block time stops while one voter is down, if another voter's clock is behind

Status: fixed, except after a restart of every voter with one declared lost

**Found by** the tester `reports`, a model acting as a tester. **Promise:** L14.

**How it showed.** One of three voters had a clock that was 10 minutes behind. Ten seconds after another voter stopped, block time stopped.

**Cause.** The leader discarded the absent voter's sample, and took the lower of two clocks.

**Fix.** That of [core-1](bug-core-1-row-clock-freezes-block-time.md): the absent voter counts as the extrapolated block time, which sides with the clock that has not jumped.
Keeping old samples was rejected, because a new leader has none, and a wrong sample would vote for good.

**Test.** `block_time_ignores_a_clock_that_is_behind_on_one_of_two_surviving_voters` failed without the fix. It covers a wrong follower, a wrong leader and a new leader.

**Script.** It showed the bug on be566a7 (one run), and passes 3 of 3 now.

**Cost.** None.

**After a recovery** in that state, the new generation had only two clocks that disagreed, and block time was early by the length of the outage. Now each surviving member sends its extrapolation with its
probe responses, and the coordinator starts with the earliest one. A recovery without a voter needs such a survivor, or `declare-lost`.

**Safety.** The extrapolation only stands in for absent voters, as it did before the recovery. It comes from a monotonic clock, and delays make it earlier, so one wrong wall clock still cannot move block time ahead.

**Test.** `block_time_is_right_after_a_recovery_with_two_clocks_that_disagree` failed without the fix. It covers a clock that is behind or ahead, on the survivor or the restarted voter.

**Limit.** If every voter has restarted, one is declared lost and the other two clocks disagree, no process knows which is right. Block time then takes the earlier one, because a late time would persist.
No rule can do better, because two histories give the survivors equal disks and clocks. In one, clock A is right, B is ahead by d, and the outage took t. In the other, B is right, A is behind by d, and the outage took t + d.
These sources of a third opinion were considered, and not built:

| Source | Why not |
| --- | --- |
| Ignore a clock that precedes the last block | That is also a corrected clock after a jump of the majority. The other clock alone could then move block time ahead for good. |
| The clock of `node declare-lost` | The command usually runs on one of the two machines, whose clock would vote twice. |
| Each voter's last deviation, on its disk | It says nothing about a clock that changed at the reboot. |

Block time is right again once the clock is corrected, or a third voter joins. The expected failure is `known_bug_block_time_is_right_after_a_full_restart_with_a_lost_voter_and_a_slow_clock`.
