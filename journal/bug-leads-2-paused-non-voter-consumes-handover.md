# leads-2: A briefly paused non-voter aborts a recovery, and the SIGTERM handover is lost

Status: not reached

**Found by** the tester `leads`, a model acting as a tester. **Promise:** F11.

**How it shows.** A paused non-voter resumes during the recovery after a voter's restart, with another voter down: the ledger stays halted.

**Suspected cause,** from reading the code. Node 4 handles an old push after its pause, so `Sequencer::is_active` is true when it answers the coordinator's probe.
`Recovery::handle_status` (`crates/sequencer/src/recovery/mod.rs`) drops the attempt for any node's `is_active`, although the voters are
already fenced and no leader can exist. The next attempt has a new ballot, for which `Voter::handle_fence` (`voter.rs`) discards the
attestations. `has_attested_handover` (`recovery/plan.rs`) is false from then on.

**Test.** [`test_briefly_paused_non_voter_does_not_abort_a_recovery`](../tests/known_bugs/test_sequencer.py), an expected failure.
