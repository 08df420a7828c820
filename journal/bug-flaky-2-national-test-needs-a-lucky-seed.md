# flaky-2: The test of `national` needs a lucky seed

Status: fixed

**Found by** CI. A model that reran the test found the cause.

**How it showed.** `national_run_of_two_generators_is_verified_and_commits_the_serial_share` failed in 7 of 132 runs, each time without a violation.

**Cause.** It requires a `period_count_exceeded` refusal, and its seed is random. A failure rate of 5% means a mean of about three such refusals per run.

**Fix.** Half the accounts, and twice the rate. The assertions are unchanged, and the seed stays random. A fixed seed would have failed again at the next change of the generator.

| Writes/s, on 10,000 accounts for 23 s | Such refusals in four runs |
| --- | --- |
| 2,000 | 6 to 8 |
| **4,000** | 26 to 33 |
| 6,000 | 240 to 305 |
