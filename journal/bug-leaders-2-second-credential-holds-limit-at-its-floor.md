# leaders-2: With long round trips, a second credential holds the admission limit at its floor

Status: fixed

**Found by** the tester `leaders`, a model. **Promises:** F17, B12.

**How it showed.** Six nodes have a round trip of 100 ms, so a block of any size takes about 158 ms. One small caller under a second credential lowered the commits from 170,000 or 300,000/s to about 97,000/s.
be566a7 kept 170,000/s, and fell to the same floor from 300,000/s.

**Cause.** The capacity is cost over service time. With a fixed time it only follows the load, so a budget of 0.6 times the capacity lowered the next capacity, as in [throttle-2](bug-throttle-2-recovery-budget-falls-to-its-floor.md).
At this latency the nodes also admit only about 60% of the budget, so even the normal budget did not raise the capacity again.

**Fix.** The *light rate* of throttle-2 is the load whose processing takes a quarter of the time. It now bounds every reduced budget from below (`sequencer/src/admission.rs`).
While blocks end within a control period, it is also a lower bound of the capacity, up to twice the load.

**Failed attempt.** With only the bound on the budget, the capacity stayed at its floor, and the script committed about 150,000 of 300,000/s.

**Tests.** `fixed_block_time_does_not_lower_the_budget_of_two_credentials` and `limit_rises_from_its_floor_despite_long_round_trips`.
On four busy cores, the tester's script committed 168,000 of 170,000/s, and 240,000 and 260,000 of 300,000/s.

**Cost.** One credential's excess can always add a quarter of a control period (50 ms) of processing to another's blocks. Where links or disks take most of a block's time, its blocks can take a whole period.
Beside a greedy credential on loopback, the sampled light rate was 0.14 to 0.53 times the capacity, so that budget is unchanged.
