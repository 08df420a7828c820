# runner-1: The admission limit decays beside a needed follower

Status: partly fixed

**Found by** the tester `runner`, a model. **Promises:** F6, F17.

**How it showed.** One node of three is down, and another follows. The capacity fell from 77M to 18M, and in one run the commits from 300,000 to 7,000/s for 2 s.

**Cause.** The median of two reports was the follower's. It waits for the watermark, so its service time is one interval at any load.
The capacity thus equalled the load, of which the only accepting node got 88%, again and again.

**Fix.** A block's time is at most that of the slowest executor (`merge_loads` in `sequencer/src/admission.rs`).

**Failed attempt.** The median of only the executors also raises the capacity where followers are a minority.
`commits_continue_when_the_sibling_of_an_overloaded_follower_fails` then had a gap of 624 ms instead of 497 ms.

**Test.** `service_time_of_a_follower_does_not_lower_the_limit`.

**Cost.** Only the nodes' windows now hold the load at what such a follower can receive.

**What remains.** The tester's script requires a p99 of 1.3 s. On cores shared with compilers and other tests, it measured 1.8, 2.3 and 14.5 s.
The limit stayed above 55M in the first run, and dropped once in each of the others. Those runs used the failed attempt, which gives the same result for two nodes.
Three later runs had a p99 of 2.1, 2.0 and 1.2 s at 297,000 payments/s. Each had a commit gap of 1.2 s, whose cause was not traced.
`test_failed_row_beside_a_slow_follower_keeps_the_latency` is an expected failure with the script's limit. It depends on timing.

**Without the fix.** The unit test fails.
