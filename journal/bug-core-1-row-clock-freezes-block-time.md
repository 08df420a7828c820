# core-1: One row's wrong clocks move block time ahead when another row reboots, and it then stands still

Status: fixed

**Found by** the testers `core` and `tools` (as tools-5), models acting as testers. **Promise:** L14.

**How it showed.** Two of five voters' clocks were a day ahead, and another row was down for 10 s. Block time jumped by a day, and then stood still.

**Cause.** `estimate_unix_micros` took the median of the samples that it had, not of the voters. A new leader's first cut had the same fault.

**Fix.** The median is over all voters. One without a sample counts as the last cut's time plus the monotonic time since, which every member tracks, or as the earliest
clock in a member that has seen no cut. So only a majority of all voters moves block time ahead. This also fixes [reports-3](bug-reports-3-block-time-stops-beside-down-voter.md).

A leader whose clock runs fast would drag that extrapolation along, a second at a time. So the earliest real clock within 2 s replaces it.

**Tests.** `block_time_ignores_a_row_of_clocks_that_are_ahead_while_another_row_is_down` failed without the fix, and covers a new leader and a new generation.
`block_time_does_not_follow_a_fast_clock_while_a_voter_is_down` guards the last rule.

**Script.** It showed the bug on be566a7 (one run), and passes 3 of 3 now. That of tools-5 passes too (one run), with a `backup replay --skip` that a restore now needs.

**Cost.** None. A ledger whose block time is already ahead keeps it, also through a restore, because block time never decreases.
