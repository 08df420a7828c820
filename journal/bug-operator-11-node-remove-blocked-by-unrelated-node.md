# operator-11: `node remove` of a voter does not finish while an unrelated node that is no voter is down

Status: fixed

**Found by** the tester `operator`, a model acting as a tester. **Promise:** F12.

**How it showed.** A voter is removed while an unrelated non-voter is down: `node remove` does not finish.

**Cause.** With five candidates, all five were desired as voters, including the one that was down. It never became a learner, so the voters never changed.

**Fix.** If the desired voters include a non-voter that has failed for 10 s, the leader selects among the available nodes only (`select_desired_voters`). The group grows again when that node returns.

**Safety.** The change uses joint consensus and the same limit per row. It never selects fewer than three voters, or fewer than there are rows, so the group survives as many failed rows as before. Otherwise the removal waits.

**Cost.** The cluster may have three voters instead of five until the node returns.

**Tests.** `voter_is_removed_while_a_non_voter_is_down` and `unstarted_node_does_not_block_the_replacement_of_a_voter` in [restarts.rs](../crates/sequencer/tests/simulation/restarts.rs).

**Script.** It showed the bug on be566a7, and passed with the fix, in one run each. Its variants were not run.

**Without the fix.** Both tests fail.
