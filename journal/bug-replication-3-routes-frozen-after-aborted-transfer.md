# replication-3: After an aborted leadership transfer, nodes ignore the leader's routes

Status: not reached

**Found by** the tester `replication`, a model acting as a tester. **Promise:** F8.

**How it shows.** A leadership transfer is aborted: nodes ignore the leader's routes, so slow nodes are not substituted.

**Suspected cause,** from reading the code. During a transfer, `RaftMember::get_leading_term` is `None`, so `Sequencer::update_leader_role`
(`crates/sequencer/src/sequencer/mod.rs`) drops the `Leader`. After `abort_leader_transfer` it creates a new one with the same
`Leadership`, whose `FeedDistributor::push_count` (`distribution.rs`) starts at 0. `Router::observe_leader` (`router.rs`) resets
`last_push_sequence` only for a greater `Leadership`. So `Router::handle_push` skips `routes` until the new count reaches the old
one. By reading, that takes as long as the leader had led before, or until the next election.

**Test.** [`test_routes_apply_after_an_aborted_leadership_transfer`](../tests/known_bugs/test_sequencer.py), an expected failure.
