# sweep-6: latency is still above 500 ms three seconds into the outage of a minority

Status: not reached

**Found by** the simulator, run by a model: seed 73452 of the first 100,000, at `8e435cfd`.

**How it showed.** "3s into an outage of a minority, 16 of all 25 calls still exceed 500ms". The run stops there, before the history checker.

**Cause.** Not traced. The outage blocked one direction of two of the leader's links, and slowed two other nodes 24 and 140 times. The leader substituted only one node.

Unrelated changes then gave that seed another run, which passes. Three of the first 30,000 seeds at `ec25ef9b` exceed the same limits, and are not traced either:

| Seed | Blocks | Failure |
| --- | --- | --- |
| 13762 | 200 ms, early cuts | 18 of 29 calls exceed 500 ms after 3 s |
| 12286 | 50 ms, early cuts | A call takes 2.33 s, against 2.2 s |
| 21240 | 100 ms | A call takes 2.68 s, against 2.4 s |

**Test.** `known_bug_latency_recovers_within_three_seconds_of_an_outage` is an expected failure on the first. Any change of timing can end its trigger.
