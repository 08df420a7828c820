# sweep-6: latency is still above 500 ms three seconds into the outage of a minority

Status: partly fixed

**Found by** the simulator, run by a model: seed 73452 of the first 100,000, at `8e435cfd`.

**How it showed.** "3s into an outage of a minority, 16 of all 25 calls still exceed 500ms". The run stops there, before the history checker.

**The first seed** was not traced. The outage blocked one direction of two of the leader's links, and slowed two other nodes 24 and 140 times. The leader substituted only one node.

Unrelated changes then gave that seed another run, which passes. Three of the first 30,000 seeds at `ec25ef9b` exceed the same limits:

| Seed | Blocks | Failure |
| --- | --- | --- |
| 13762 | 200 ms, early cuts | 18 of 29 calls exceed 500 ms after 3 s |
| 12286 | 50 ms, early cuts | A call takes 2.33 s, against 2.2 s |
| 21240 | 100 ms | A call takes 2.68 s, against 2.4 s |

**Cause,** traced in seed 12286, which still failed after the other two had changed their runs. A node was 4,242 times slower, and for two seconds the leader measured its delay as 2 ms:
it reported the median of its last five blocks, and finished none. The watermark waited for it, so it had no lag either. Its healthy sibling meanwhile followed, after a link failure, and kept that role against any node less than a second slower.

**Fix.** A node's processing time is at least that of its current block so far. A follower yields to a node that is two control periods slower.

**Test.** `latency_recovers_within_three_seconds_of_an_outage` runs the three seeds. The admission window changed their timing at the same time, and the 30,000 seeds were not run again, so their passing is weak evidence.
They now [pass without the fix](weakened-tests.md#pinned-seeds). `slow_current_block_raises_the_processing_time_before_it_ends` does not.

**What remains,** traced by the developer `reads`, a model, when seed 12286 failed once by 53 ms. `find_processing_time` counts only finished jobs, so a node whose job runs for 1.6 s reports 2 ms until it ends.
That seed passes again only because timing has shifted. Adding the age of the running job has not been tried.

**Expected failure.** `known_bug_long_job_beside_a_follower_keeps_the_outage_latency` delays the jobs of a node by 1.6 s while its sibling follows. In six seeds, the slowest payment took 1.9 to 2.3 s. Without a follower, it took at most 0.73 s in 24 runs, but the node was substituted only after 1.4 to 2 s.
