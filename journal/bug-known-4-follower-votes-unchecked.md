# known-4: A needed follower votes for effects that no digest checks

Status: fixed

**In 0.5.0.** A needed follower now executes, and commits wait for it: see [committed digests](committed-digests.md), which withdraws the first sentence of F6.
The test is `needed_follower_executes_and_does_not_confirm_a_wrong_decision`. The rest of this file describes 0.4.0.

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

**Failed attempt.** With [known-3](bug-known-3-tied-replicas-answer.md#results-need-two-replicas), replies and the watermark wait for a second execution. The attempt kept that rule beside a needed follower too.
The expected failure then no longer occurred, but all seven scenarios that were run for a follower whose sibling fails did fail. In the load model, one run each:

| The follower | Longest commit gap | p99 | Committed |
| --- | --- | --- | --- |
| Resumed 2 s earlier, after 10 s | 0.2 s | 1.5 s | 1.40 of 1.4M/s |
| Resumed 1 s earlier, after 20 s | 2.7 s | 4.9 s | 1.33 of 1.4M/s |
| Resumed 1 s earlier, after 45 s | 8.3 s | 10.1 s | 0.15 of 1.4M/s |
| Is 12 times slower | 1.4 s | 6.3 s | 111k of 300k/s |

**What cannot be decided.** Effects that fit the follower's balances differ from the correct ones only in decisions, which depend on the other shards' rounds. So only a second execution detects them.
With one replica down, only the follower can give it, and only after it has applied every earlier block. That takes as long as its lag, which has no bound. F6 promises that commits do not wait for it.
So in this state a ledger can keep F6 or check its executor, and not both. A later check is impossible too: the watermark has released the block's rounds, and the outcomes are final.
The rule therefore applies in every state but this one, which ends when either sibling executes again.

**Without the fix.** The first test fails if the executor ignores the message, and the second if a rejection is no disagreement. The second passed if the message was never sent, because a stopping node announces itself anyway.
The new `replica_that_rejects_effects_alerts_their_source` fails then.
