# rounds-3: Beside a stalling follower whose sibling has failed, payments take seconds

Status: not reached

**Found by** the tester `rounds`, a model. **Promise:** F6. No release has it; which fix caused it is unknown.

**How it shows.** Six nodes take 5,000 payments/s. One runs for only 30 ms in every 630 ms, and follows. Its sibling is then killed. Payments at a healthy node repeatedly take about 4 s,
and up to 14 s, in six of six runs. With be566a7, the longest took 1.25 s. Shorter stalls gave at most 2.2 s. No answer was wrong.

**Cause.** Not established. The routes stay the same and the watermark advances, unlike in [digests-4](bug-digests-4-reads-wait-for-slow-needed-executor.md).
The healthy node rejected over 1,000 batches as overloaded, against none with be566a7, and clients moved to the follower. The tester suspects the admission window above the watermark.

**Test.** `test_stalling_follower_whose_sibling_fails_does_not_delay_payments` is the expected failure, and depends on timing.
