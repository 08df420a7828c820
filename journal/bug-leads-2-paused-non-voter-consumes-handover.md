# leads-2: A briefly paused non-voter aborts a recovery, and the SIGTERM handover is lost

Status: fixed

**Found by** the tester `leads`, a model acting as a tester. **Promise:** F11.

**How it showed.** A paused non-voter resumes during the recovery after a voter's restart, with another voter down: the ledger stays halted.

**Cause.** After its pause the node handled an old push, and reported contact with a leader. The coordinator abandoned its attempt, as on any transient obstacle. The next attempt had a new ballot, and a handover is valid for one ballot.

**Fix.** The coordinator still abandons the attempt and its promises, but the next attempt has the same ballot, unless that has started a generation or a promise or ballot floor has superseded it (`Recovery::renew_ballot`).

**Safety.** A ballot still starts at most one generation, because it contains the coordinator's boot nonce, and that process remembers its use. So a handover still counts in one generation at most.
To the voters, the second attempt is a repeated fence of the first. If the old group has readmitted a fenced voter meanwhile, it has committed a ballot floor, which makes the attempt fail as before.

**Rejected.** Keeping attestations across ballots: the first ballot may have started a generation that the holder never heard of.

**Failed attempt.** Each repeated attempt first sent its fences at once. If the promises then ended it, the messages multiplied. The retry timer now belongs to the ballot.

**Cost.** None.

**Test.** `resumed_non_voter_does_not_invalidate_a_handover` in [restarts.rs](../crates/sequencer/tests/simulation/restarts.rs).

**Script.** It showed the bug on be566a7, and passed with the fix, in one run each. Its variants were not run.

**Without the fix.** The test passed: since [voters-1](bug-voters-1-full-disks-fence-running-majority.md), its abort precedes the fence of the voter that holds the handover.
It now also gives that voter the slow disk, and then stays halted if each attempt has a new ballot.
