# known-3: Two replicas that disagree while the third is down both answer

Status: partly fixed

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

## What remains

Both cases take a failed node, and a machine that computes wrongly without crashing.

- **One executor.** See [known-4](bug-known-4-follower-votes-unchecked.md).
- **A diverged substitute** sends its rounds to two rows. The replicas of *other* shards in those rows can then agree on a wrong result, answer, and outvote the third.
  The watermark still stops before that block if the substitute's own digest differs. `known_bug_rows_with_a_common_substitute_verify_each_other` shows it.

Counting only rows without a substituted node was rejected by reasoning, not tried. With one failed node in each of two rows, which F1 permits, every pair of rows shares a sender.
The fix that is left to try is to reply only at the watermark, when every shard is verified. That adds a block interval to every payment, and F4 and F6 have less margin than that.
