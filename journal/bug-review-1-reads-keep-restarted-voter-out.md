# review-1: Balance reads keep a restarted voter out of the sequencer, and one later crash halts the ledger

Status: not reached

**Found by** the tester `review`, a model acting as a tester. **Promise:** F1, F2.

**How it shows.** A distant voter restarts under continuous balance reads: it stays out of the sequencer, so one more failure halts the ledger.

**Suspected cause,** from reading the code. `RaftMember::is_caught_up` in `crates/sequencer/src/consensus/mod.rs` requires `matched_index + MAX_CAUGHT_UP_LAG >= committed`, with a lag of 8 entries.
A restarted voter returns as a learner, and `promote_learners` (`reconfiguration.rs`) promotes it only if that holds.

Eight entries are 1.6 s of cuts. But each read barrier is a log entry too, and up to 125 nodes `Barriers::assign_requests` (`barriers.rs`) has no rate limit:
the next barrier is proposed as soon as the previous one commits. So under steady reads the tolerance is eight commit latencies of the *fastest* majority.
A learner whose round trip plus `fsync` is longer is promoted only if the reads happen to pause.

**Test.** [`test_reads_do_not_keep_a_restarted_distant_voter_out`](../tests/known_bugs/test_sequencer.py), an expected failure.
