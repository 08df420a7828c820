# sweep-6: latency is still above 500 ms three seconds into the outage of a minority

Status: not reached

**Found by** the simulator, run by a model: seed 73452 of the first 100,000, at `8e435cfd`.

**How it showed.** "3s into an outage of a minority, 16 of all 25 calls still exceed 500ms". The run stops there, before the history checker.

**Cause.** Not traced.

**Test.** `known_bug_latency_recovers_within_three_seconds_of_an_outage` is an expected failure. Any change of timing can end its trigger.
