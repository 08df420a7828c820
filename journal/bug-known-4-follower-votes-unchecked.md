# known-4: A needed follower votes for effects that no digest checks

Status: partly fixed

**Found in** [followers.md](followers.md#a-follower-whose-sibling-fails), by a model. **Promises:** B10, F9.

**How it shows.** One replica is down, and another is too slow to execute. The third alone executes, and the follower votes for its effects.

**Cause.** The follower does not execute those blocks. When it applies their effects, it checks the chain, the operations and a checksum of the new balances. If that
check failed, it only fetched the block again: no alert fired, and the executor went on answering.

**Fix.** A rejection of a sibling's effects now makes both replicas [disputed](bug-known-3-tied-replicas-answer.md), and raises the alert. So an executor whose accounts are corrupt in
memory stops answering when the follower reaches the first block that changes one. The votes also [no longer finish a move](bug-leads-1-follower-vote-finishes-move-loses-blocks.md) early.

**Tests.** `executor_whose_effects_a_sibling_rejects_serves_only_after_a_confirmation` for the executor, and `diverged_replica_stops_while_copying_effects` for the sender.
A first test with a real follower passed without the fix too, because the simulated fault also changes the digests of earlier blocks. It was replaced.

**Cost.** None without a divergence.

**What remains.** A wrong decision whose effects are consistent with the follower's balances is not detected, and the follower continues that chain.
`known_bug_needed_follower_votes_for_unchecked_decisions` shows it. It takes a failed node, a node that cannot keep up, and a third that computes wrongly.

Only a second execution detects it, which the follower by definition cannot do in time. The options that keep one were [measured](followers.md#a-follower-whose-sibling-fails): commits paused
for seconds, which promise F6 excludes. And two executors could still not decide which is right.
