# leads-6: With one voter down and one slow, the leadership alternates continuously

Status: not reached

**Found by** the tester `leads`, a model acting as a tester. **Promise:** F6.

**How it shows.** One voter is down, and one has a slow disk: the leadership alternates continuously.

**Suspected cause,** from reading the code. `CommitTimer` (`crates/sequencer/src/consensus/commit_timer.rs`) does not remember that a transfer did not help. `end_term` discards the
measurements, and `stalled_index` limits node 1's early transfer to once per commit index, which node 2 advances in each of its terms.
`RaftMember::find_successor` (`consensus/mod.rs`) accepts the slow node if there is no other. Which condition of `is_leader_slow` holds on node 2 was not traced.

**Test.** [`test_leadership_is_stable_with_one_voter_down_and_one_slow`](../tests/known_bugs/test_sequencer.py), an expected failure.
