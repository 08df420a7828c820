# leaders-2: With long round trips, a second credential holds the admission limit at its floor

Status: fixed

**Found by** the tester `leaders`, a model. **Promises:** F17, B12.

**How it showed.** Six nodes have a round trip of 100 ms, so a block of any size takes about 158 ms. One small caller under a second credential lowered the commits from 170,000 or 300,000/s to about 97,000/s.
be566a7 kept 170,000/s, and fell to the same floor from 300,000/s.

**Cause.** The capacity is cost over service time. With a fixed time it only follows the load, so a budget of 0.6 times the capacity lowered the next capacity, as in [throttle-2](bug-throttle-2-recovery-budget-falls-to-its-floor.md).
At this latency the nodes also admit only about 60% of the budget, so even the normal budget did not raise the capacity again.

**Fix.** The *light rate* of throttle-2 is the load whose processing takes a quarter of the time. If even small blocks take over half a control period, it now bounds every budget from below (`sequencer/src/admission.rs`).
While blocks end within a control period, it is then also a lower bound of the capacity, up to twice the load.

| Failed attempt | Result |
| --- | --- |
| Only the bound on the budget | The capacity stayed at its floor: about 150,000 of 300,000/s. |
| The bound on the capacity at any latency | Saturated links also leave the CPU idle: `congestion_of_rounds_ends_after_a_burst` failed. |
| The bound on the budget at any latency | `commits_continue_when_the_sibling_of_an_overloaded_follower_fails` had a gap of 845 ms. After a step in the load, the processing time is outdated. |

**Tests.** `fixed_block_time_does_not_lower_the_budget_of_two_credentials` and `limit_rises_from_its_floor_despite_long_round_trips`.
On four busy cores, the tester's script committed about 260,000 of 300,000/s.

**Cost.** At such round trips, one credential's excess can lengthen another's blocks to a whole control period.
Two blocks that exceed a period still lower the limit for some seconds: the script's worst 4 s had 145,000/s.

**Without the fix.** Both tests fail, the first with 37,500 instead of 800,000.
