# operator-11: `node remove` of a voter does not finish while an unrelated node that is no voter is down

Status: not reached

**Found by** the tester `operator`, a model acting as a tester. **Promise:** F12.

**How it shows.** A voter is removed while an unrelated non-voter is down: `node remove` does not finish.

**Suspected cause,** from reading the code. `select_desired_voters` (`crates/sequencer/src/reconfiguration.rs`) only ranks unavailable nodes last. With five candidates,
`select_voters` (`membership.rs`) always returns all five, including node 6. That node never becomes a learner, so `promote_learners`
falls back to the current voters, which include node 1. It never tries the three available voters. `Placement::plan_entries` drops
a node only when it is no Raft member.

**Test.** [`test_voter_is_removed_while_an_unrelated_non_voter_is_down`](../tests/known_bugs/test_membership.py), an expected failure.
