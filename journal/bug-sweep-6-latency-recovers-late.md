# sweep-6: latency is still above 500 ms three seconds into the outage of a minority

Status: not reached, and no longer reproduced

**Found by** the simulator, run by a model: seed 73452 of the first 100,000, at `8e435cfd`.

**How it showed.** "3s into an outage of a minority, 16 of all 25 calls still exceed 500ms". The run stops there, before the history checker.

**Cause.** Not traced. The outage blocked one direction of two of the leader's links, and slowed two other nodes 24 and 140 times. The leader substituted only one node.

**Test.** None. That seed was an expected failure until unrelated changes gave it another run, which passes. Every sweep checks the same bound.
