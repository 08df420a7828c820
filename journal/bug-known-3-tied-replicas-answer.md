# known-3: Two replicas that disagree while the third is down both answer

Status: fixed

**Found in** [followers.md](followers.md#what-remains), by a model. **Promises:** B10, F9.

**How it showed.** Two tied replicas answered for about 12 blocks. A restart let them answer again, and the third replica could continue either chain.
A writer only counted a mismatch of decisions.

**Cause.** A replica was suspended only `tie_timeout` after it had found the tie, and only in memory.

**Fix.** A replica that disagrees with a sibling is *disputed* at once, until a majority votes for its digest of that block or a later one (`node/src/disputes.rs`).

- It rejects its pending batches and queries, and takes no new ones. It compares every block.
- The dispute is written to the file `disputes` before any further output leaves the node.
- A move does not delete its files, and a snapshot must first [match its history](bug-operator-5-snapshot-keeps-diverged-history-pays-twice.md).
- A mismatch of decisions raises the alert. `status` shows `disputed`, and `audit` fails.
- A confirmation restarts the timeout of a tie. Without that, the correct replica waited 3 s after the third had confirmed it, and
  `undecided_tie_continues_on_one_chain_when_the_third_replica_returns` failed.

**Failed attempt.** Ignoring the later digests of an outvoted sibling also passed that test. But a follower then executed only one block, and if its one vote
did not stop the diverged node, none followed: `follower_breaks_a_tie_by_executing` failed.

**Tests.** `tied_replicas_answer_no_client_from_the_first_comparison_on` and `suspension_survives_a_restart`. Both fail without the fix.

**Cost.** A correct replica rejects requests from a differing digest until the third replica's arrives. Nothing changes without a divergence.

## Results need two replicas

Replies still preceded the comparison, so both replicas answered for up to four blocks, and the watermark passed those blocks. The third could then only copy one side.

**Fix.** From rules version 4 on, a block is *verified* once a sibling has the same digest. Digests are sent after every block that is not idle.

| What could expose a wrong result | Now |
| --- | --- |
| A reply | It needs equal decisions of two replicas, or else its block's verification. |
| A stored outcome that the ID check finds | The check ends at the verified block. A later repeat is appended, and answered like a new payment. |
| The answer to a query | It is held until its block is verified, for at most 1 s. |
| The watermark | A replica reports only verified blocks. So the third replica executes the block that differs, and the diverged node exits. |

**Tests.** `diverged_replica_gives_no_outcome_while_the_third_is_down` and `outcome_is_invisible_until_a_second_replica_has_computed_it` fail with the verification turned off.
`third_replica_outvotes_the_diverged_one_when_it_returns` checks the watermark and the exit; the digest after each block already makes it pass.

**Cost.** A reply waits for the second-fastest row. In the load model with 16 unequal nodes at 2M/s, five seeds had a p99 of 276 to 285 ms, against 273 to 279 before. Twice the capacity on six nodes
committed 2.68 to 2.83M/s, against 2.45 to 2.79. If an executor fails beside a follower, its shards' replies wait for the new routes, about 0.6 s. If one replica is down, a stall of either
other one delays replies at once. Peer protocol 4 has one more message.

**What the first version broke.**

- With a failed link between the only two executors, the watermark advanced by 5 blocks in 8 s. Their follower now forwards digests: `executors_without_a_link_verify_each_other_through_their_follower`.
- The new timing made three scenarios fail that had passed narrowly. Their limits are unchanged.

| Scenario | Cause | Change |
| --- | --- | --- |
| `node_that_cannot_keep_up_still_follows_when_its_sibling_fails` | Its siblings had recycled the blocks of a node that was only four behind. It took a snapshot, and could not vote. | A digest leases the log for 2 s. 41 of 41 seeds pass, against 31 of 33. |
| `pause_of_one_node_in_sixteen_keeps_the_normal_latency` | Resends arrived just after the advance flush, and the deadline's report missed the cut. | A new caller's burst repeats that flush. The worst of 18 phases has 459 ms, against 594. |
| `clients_leave_a_slow_node_that_is_alone_in_its_row` | The node's delay varied around the limit of 50 ms for 3 s. | An executor that is slow stays so down to 40 ms. |

After a needed node was made to execute up to 1.3 control periods per block, the first scenario failed in 4 of 24 seeds: a node just below that limit went on executing. It now also follows
once the watermark trails by seven periods. That scenario then passed 16 of 16 seeds. With five or six periods, or with a limit on the time above one period, a node that keeps up
followed too. In seed 10, which the tests do not run, such a node follows with or without this rule.
The developer `halts`, a model, later ran the three scenarios with a slow node and a failed sibling on 64 seeds. Only `slow_node_executes_again_when_its_sibling_fails` failed, in seed 21.
One sample of the follower's delay was 206 ms, above the control period, and it then follows for as long as it is slow. The longest payment took 670 ms, the run's checks passed, and the node
executed again 0.8 s after the fault. So the scenario's fault is at the rule's threshold, and neither was changed.

In seed 2829, a new follower requested its first block over a link that had failed one way, waited 1 s, and then needed a snapshot. It now asks the other sibling after 250 ms.

Two scenarios injected their fault wrongly for a digest after every block. One now waits for idle blocks, which alone have no comparison. The other starts its fault when no digest is in flight.

## Rounds need two replicas to leave their row

A diverged node sent its rounds to a second row, as a substitute or to a subscriber. The replicas of *other* shards in both rows then agreed on a wrong result.
On six real nodes, with one down and a balance doubled in its substitute's memory, an overdraft was answered `committed` and a correct node exited in 2 of 6 runs.

**Fix.** A shard's messages of a round go to another row only once a sibling has computed the same ones (`node/src/exchange/round_digests.rs`). So one faulty node makes at most its own row diverge, and any two rows include a correct one.
A rule on the routes' common senders would have missed the subscriptions, which no route records. A difference raises the alert.

**Tests.** `rounds_of_a_diverged_substitute_reach_no_second_row` and `rounds_of_a_diverged_node_reach_no_subscriber_in_a_second_row` fail without the comparison.
In 6 of 6 real runs, the overdraft had no answer until the missing node returned, and was then refused. Only nodes of the diverged row exited.

**Cost.** Each round that leaves its row takes one more round trip and a hash, and waits for the shard's second executor. Nothing changes while no node is substituted or late. Peer protocol 4 has one more message.

**What the first version broke.** The scenarios' limits are unchanged.

| Scenario | Cause | Change |
| --- | --- | --- |
| Four of `commits_continue_when_the_sibling_of_*_fails` | Beside a follower, all shards waited about 0.6 s for the routes to list the failed executor. | A sibling that sends no frame for a control period after a request counts as failed there. |
| `new_clients_avoid_a_row_of_slow_machines` | Slow nodes got a request for each round. | The first request skips the waiting row. |
| `node_that_cannot_keep_up_still_follows_when_its_sibling_fails` | A follower that had just needed 1.27 periods per block was returned. Before, that seed passed by 12 ms. | A new follower stays one above 1.2 periods. |

Several scenarios depend on their seeds, with and without this fix, and of the variants that were tried, this one passes those that the tests use. The failures with further seeds:

| Scenario | Without the comparison | With it |
| --- | --- | --- |
| `slow_node_executes_again_when_its_sibling_fails` | 4 of 40 | 2 of 40 |
| `node_that_cannot_keep_up_still_follows_when_its_sibling_fails` | 0 of 40 | 0 of 40 |
| `commits_continue_when_the_sibling_of_a_node_200_blocks_behind_fails` | 3 of 4 | 0 of 4 |
| `congestion_of_rounds_ends_after_a_burst` | 4 of 4 | 2 of 4 |

## What remains

A shard's only executor beside a follower is unchecked, and so are its rounds: see [known-4](bug-known-4-follower-votes-unchecked.md).

The comparison of rounds caused two latency regressions: [rounds-1](bug-rounds-1-digest-request-to-failed-sibling.md), which is fixed, and [rounds-2](bug-rounds-2-three-hops-per-round.md), which is open.
