# clocks-12: With one voter down and one clock behind, each halt delays block time

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** Of three voters, one is down, and one has a clock that is ten minutes behind. After six pauses of 4 s, block time stayed 18.7 s behind, and a hold was captured 8 s after its expiry. Midnight resets are equally late.

**Cause.** A follower records a cut's time as current when it applies the cut, even after a pause. As the next leader, it counts the silent voter with that old extrapolation, which is then the median.

A paused leader had the same fault: it took a sample that had waited in its socket for a current one.

**Fix.** Each Raft message bounds its own delay, and changes the extrapolation only as far as it contradicts it. [clocks](clocks.md) has the design, and the reason against keeping the later of two samples.

**Cost.** Three integers in each Raft message.

**Tests.** `block_time_is_right_after_pauses_with_one_voter_down_and_one_wrong_clock`, and the former expected failure `test_block_time_recovers_from_pauses_with_one_voter_down_and_one_clock_behind`.
