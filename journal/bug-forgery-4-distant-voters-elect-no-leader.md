# forgery-4: distant voters elect no leader

Status: fixed

**Found by** the tester `forgery`, a model. It breaks F2, also in be566a7.

**How it showed.** With a round trip of 300 ms or more between voters, a restarted cluster started about 23 sequencer
generations in 40 s and committed nothing. At 160 ms it resumed.

**Cause.** Three fixed timeouts expired before the responses arrived:
1. A candidate campaigned again after 135 to 270 ms, which abandoned its pending votes.
2. A leader stepped down if a majority had not responded within 270 ms.
3. A leader transferred its role if its first commit took over 400 ms.

A recovery then replaced the leaderless generation.

**Fix.** A candidate measures the time until a majority responds to its vote requests (`vote_latency.rs`). Above 180 ms,
these timeouts and the snapshot retry grow with it. A message from a leader resets the measurement. The conditions for a
vote or a recovery, and the time until a follower's first campaign, are unchanged.

**Failed attempts.** Timing only the last term did not help, because late pre-vote responses keep starting new terms.
Without the third timeout, five voters still committed nothing at 450 ms.

**Second fix.** Probe responses expired after `recovery_timeout` (1 s), so no recovery completed with a longer round trip. The median round trip of the probes now counts as that
measurement too. Above 180 ms it extends a response's lifetime, to at most 2 s, and gives a new generation four round trips before the next recovery.
The promises, and not the responses, make a recovery safe. The 2 s are the age that any node's revocations may have.

Extending only the lifetime and the wait for an election did not help: the fenced voters have no state until the new leader's snapshot arrives, so the coordinator saw no quorum, and fenced them again.

**Tests** in `crates/sequencer/tests/simulation/failover.rs`:
- `distant_voters_commit_after_a_restart_and_after_a_leader_failure`: 3 and 5 voters, 160 to 800 ms, 10 seeds each. Without
  the fix it times out at 300 ms. With it, a restart takes at most 7.4 s at 360 ms.
- `voters_recover_with_a_round_trip_of_1100_ms` was the expected failure. It requires 32 of 50 cuts instead of 45: the cut window of 8 blocks permits 36 at that distance.

With the tester's script and a development build, commits resume after 8.3 s at 300 ms and 9.1 s at 360 ms (one run each).

**Cost.** None while votes take at most 180 ms. If a pause delays them by 180 ms to 1 s, that candidate retries after up
to 4.5 s, and as the leader of that term it notices a lost quorum after up to 1.5 s instead of 270 ms.
