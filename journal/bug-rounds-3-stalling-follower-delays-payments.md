# rounds-3: Beside a stalling follower whose sibling has failed, payments take seconds

Status: fixed

**Found by** the tester `rounds`, a model. **Promise:** F6. No release has it; the fix for [admission-2](bug-admission-2-saturation-exceeds-the-gap-bound.md) caused it.

**How it shows.** Six nodes take 5,000 payments/s. One runs for only 30 ms in every 630 ms, and follows. Its sibling is then killed. Payments at a healthy node repeatedly take about 4 s,
and up to 14 s, in six of six runs. With be566a7, the longest took 1.25 s. Shorter stalls gave at most 2.2 s. No answer was wrong.

**Cause,** from the healthy node's trace log. Its entries need the follower's acknowledgements, which arrive at the end of each stall. The congestion control took a period with a long delay,
followed by one without any certification, for a growing queue. So each stall lowered its limit, down to the floor of 8 KiB per period. The admission window was not the limit.

**Fix.** A period that certifies all older entries, after one that certified none, is the end of a stall. Its delay is no evidence of a queue (`is_stall_end` in `node/src/congestion.rs`).

**Tests.** `recurring_stalls_set_no_lasting_limit` fails without the fix. `test_stalling_follower_whose_sibling_fails_does_not_delay_payments` is the tester's case, and depends on timing.
In the tester's script, the longest payment took 4.3 and 4.5 s before the fix, and 1.3, 1.3 and 1.9 s after it.

**Cost.** A queue that drains completely in one period, after a period without progress, lowers no limit in the next one.
Stalls that leave no whole period without a certification can still set a limit. In the unit test's model, it bound for at most 24 of 300 periods.

**Lead.** With one node killed and another running 60 ms in every 660 ms, the tester `stalls`, a model, sometimes saw commit gaps of 4 to 10 s, with and without this fix.
They were not traced, and may be [digests-4](bug-digests-4-reads-wait-for-slow-needed-executor.md).
