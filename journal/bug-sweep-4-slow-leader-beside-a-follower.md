# sweep-4: a leader that becomes slow while its sibling follows delays payments by 3 s

Status: partly fixed

**Found by** the simulator, run by a model: seeds 62871 and 88443. It was not tried on real processes.

**How it showed.** Both seeds fail with "during an outage of a minority, call N failed or exceeded 2.8s", which breaks promise F4. Both calls are submissions,
and got their outcomes late. The runs stop there, before the history checker. Both have three rows and blocks of 200 ms.

| | Seed 62871 | Seed 88443 |
| --- | --- | --- |
| Cluster | 3 nodes, 6 shards | 5 nodes, 4 shards |
| Earlier faults | 1% frame loss, frame delays, lost archive objects, power cuts on all nodes, disk failures on nodes 1 and 3, node 3 unreachable by clients, clock jumps on node 2, corruption and rollback of node 1's disk | 5% frame loss, frame delays, blocked links to node 1, a lane delay and a pause on node 2, a kill of node 5, rollback of node 4's disk |
| Those are healed at | 4.98 s | 3.62 s |
| The healthy follower | Node 2, since 4.98 s | Node 1, since 2.98 s |
| The outage (`SetSlowdown`) | 8.30 s: node 1, the leader, by a factor of 899 | 4.77 s: node 2, the leader, by 2,108, and node 5, without replicas, by 87 |
| The late call | 79: 8.33 to 11.27 s (2.94 s) | 54: 5.13 to 8.13 s (3.00 s) |
| The leadership moves | 8.86 s | 5.80 s |
| The leader first measures a delay above 2 ms for the slow executor, and the follower returns | 11.33 s | 8.16 s |
| The slow executor is substituted | 12.37 s | 9.18 s |

**Cause.** Known in part, from the traces and the code. No experiment has separated these contributions.

1. A node still follows because of an earlier fault, when one of the two remaining executors becomes slow. The other, node 3, executes each block on time,
   but [results need two replicas](bug-known-3-tied-replicas-answer.md#results-need-two-replicas).
2. The follower executes once the watermark stalls, but at first as slowly as the slow node: its digests of the first four blocks are 0.4 to 0.8 s apart.
   It then finishes at least five more in under 0.2 s, and the late call ends. **Why those four blocks are slow is not known.** In both traces, the rounds of the
   fourth reach the follower just after frames of the slow node, although node 3 finished that block over 2 s earlier.
3. The slow leader transfers the leadership, and `RoutePlanner::new` restarts the follower's `MIN_BACKOFF` of 2 s. In seed 62871, the old leader had already
   decided on the follower's return at 8.80 s, but the new leader continued with the earlier routes.
4. The leader measures a normal delay for the slow node for 3.0 and 3.4 s. A node reports the median processing time of its last five blocks
   (`node/src/ingest/load_meter.rs`), and this one finishes only about four in that time. The substitution then takes another `MIN_SLOW_DURATION` of 1 s.

**Fix.** Partial. The follower's timeout of 600 ms restarts whenever the slow executor raises the watermark, which probably explains the second cause.
A follower now also executes while the watermark trails the cuts by seven control periods (`node/src/replica/duty.rs`).

| Version | The three longest of the 96 scripted runs |
| --- | --- |
| Unchanged | 2.83, 2.40 and 2.31 s |
| **A backlog of seven periods** | 2.40, 2.31 and 2.21 s |
| A backlog of five periods, which a saturated cluster reaches sooner | 2.39, 2.26 and 2.07 s |
| A new leader gives followers a backoff of 1 s (the third cause; not tested further) | 2.40, 2.23 and 1.99 s |

**Tests.** Both seeds pass since the schedules changed in 0.5.0, which is no evidence of a fix. `slow_leader_beside_a_follower_keeps_the_outage_latency` scripts the trigger with the same limit.
Its 96 runs, with a pause of 2 s, take at most 2.5 s. Of 1,152 runs with other pauses and phases, at least 20 exceeded the limit: by up to 0.2 s after a pause of 1 s, and by up to 2.2 s after one of 3.5 s.
Those numbers precede the fix. The 192 runs of `slow_leader_beside_a_follower_keeps_the_outage_latency_after_any_pause` were the expected failure, and pass with it.
One of 12 further configurations took 2.99 s. It is the new expected failure, `known_bug_slow_leader_beside_a_follower_keeps_the_outage_latency_after_a_long_pause`.

**Cost.** A follower that is itself slow executes in vain during such a backlog.

**What remains only waits for a second executor.** The fourth cause has [a fix](bug-sweep-6-latency-recovers-late.md), and the expected failure's slowdowns up to 1,600 now pass. With 3,000, a payment takes 12 s,
which the earlier failure had hidden or the admission window has added. In its trace, the follower resumes at the instant of the slowdown, 5 s behind, and needs snapshots. It takes one of three from the slow node,
and its lag stays until that ends. Until then only one replica is both current and fast, and [every result needs two](committed-digests.md).

**Failed attempt.** The source is the last sibling to answer that it lacks the blocks. Keeping an earlier one if that answer took over 125 ms gave 12.9 s. Why was not traced.

`replica_that_catches_up_avoids_a_slow_sibling` has the same defect in one seed: a snapshot's 15 chunks come from the slow sibling, and take 6.7 of the test's 8 s. A transfer should leave a slow source, as requests for blocks do.
