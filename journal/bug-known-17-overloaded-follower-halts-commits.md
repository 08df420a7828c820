# known-17: Commits stop when the sibling of a very slow node fails

Status: not reached

**Found in** [followers.md](followers.md). **Promise:** F6, F8.

**How it shows.** A node with too little CPU time to follow loses its sibling: commits stop for seconds.

**Suspected cause,** from reading the code. A majority must receive every payment, and the entries alone saturate the slow node. Its acknowledgements are then late, and the cut window closes. Separately, three slow siblings swap the follower role every second, because a follower counts as the faster sibling (`crates/sequencer/src/routes.rs`).

**Test.** [`known_bug_commits_continue_when_the_sibling_of_an_overloaded_follower_fails`](../crates/simulator/tests/scenarios/known_bugs.rs), an expected failure. In the load model, a node with a quarter of its CPU time stops commits for 1.4 s. The swapping has no test.
