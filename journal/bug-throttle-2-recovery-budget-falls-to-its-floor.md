# throttle-2: During a slow recovery, the budget falls to its floor

Status: fixed

**Found by** the tester `throttle`, a model. **Promise:** F17, F1. It was a regression of the fix for [known-15](bug-known-15-emptied-node-stays-unready.md).

**How it showed.** Six nodes have a round trip of 60 to 100 ms, and one recovers for over 5 s: commits fall from 150,000/s to 77,000 to 90,000/s.

**Cause.** The capacity is cost over service time, and round trips took most of that time. Half of the capacity gave a smaller block with the same time, and so a lower capacity, again and again.

**Fix.** A recovery's budget always allows the load whose processing takes a quarter of the time, because a lower one would free little CPU time. That ends the loop.

**Failed attempt.** With the capacity also frozen during a recovery, the test of known-15 failed: the budget must follow the CPU time that the transfers take.

**Tests.** `fixed_block_time_does_not_lower_the_budget_of_a_recovery` in `sequencer/src/admission.rs`. The tester's script kept 148,000/s.

**Cost.** A recovery can hold the load at a quarter of the CPU time, which may be less than half of the capacity. If even empty blocks take that much, and over 100 ms, the budget still falls to its floor.

The budget for one limited credential had the same loop: [leaders-2](bug-leaders-2-second-credential-holds-limit-at-its-floor.md).

**Without the fix.** The test fails.
