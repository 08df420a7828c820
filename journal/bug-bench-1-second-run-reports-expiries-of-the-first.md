# bench-1: A second run of `national` reports the first one's expiries as violations

Status: fixed

**Found by** the model that fixed flaky-2, when it ran `bench --workload national` twice on one cluster.

**How it showed.** The second run reported 765 to 2,088 violations, in 6 of 6 clusters. Those that were read were expiries.

**Cause.** The first run's holds expire during the second. Its replay took every expiry in the workload's asset for its own, and found no hold.

**Fix.** It checks only the expiries on accounts that it has seen created.

**Test.** `expiry_without_a_hold_is_a_violation_only_on_an_account_of_the_run`.
