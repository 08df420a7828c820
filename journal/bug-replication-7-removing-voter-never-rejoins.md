# replication-7: A voter that restarts while its removal is pending does not vote again

Status: fixed

**Found by** the tester `replication`, a model acting as a tester. **Promise:** F2, F1.

**How it showed.** A voter restarts while its removal is pending: it does not vote again, so one more failure halts the ledger.

**Cause.** The leader added a learner only on a desired voter's node, and a node that is being removed is not desired. While its successor did not run, it stayed a voter in a process that no longer existed.

**Fix.** Every current voter whose process has changed gets a learner (`plan_membership_step`). The unstarted node that blocked the replacement of a failed voter is fixed with [operator-11](bug-operator-11-node-remove-blocked-by-unrelated-node.md).

**Safety.** The steps are those of any restarted voter: a new Raft ID, a snapshot on disk, and joint consensus. The voting nodes stay the same.

**Cost.** None.

**Test.** `voter_rejoins_while_its_removal_is_pending` in [restarts.rs](../crates/sequencer/tests/simulation/restarts.rs).

**Script.** It showed the bug on be566a7, and passed with the fix, in one run each. Its variants were not run.

**Without the fix.** The test fails: the node never votes.
