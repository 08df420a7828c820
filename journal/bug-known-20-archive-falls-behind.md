# known-20: Local history exceeds its limit, and the archive falls behind

Status: partly fixed

**Found in** [independent-check-rounds.md](independent-check-rounds.md). **Promise:** A1, A4, A6.

**How it shows.** A cluster with an archive is under load: local history exceeds `local_history_mib` by half or more, and an overloaded archive does not catch up after an outage.

**Cause of the local history.** A node deletes only blocks that are archived and recorded, which takes over 10 s. Its reads before a deletion were paced until the excess reached half of the limit.

**Fix of the second cause.** If paced deletions are slower than the load, history settles at that threshold: the long runs had 3.1 GiB with a limit of 2 GiB. The threshold is now a sixteenth.
The share of unpaced reads in that steady state does not depend on it, but a burst now reaches them sooner. Only a unit test covers this; those runs were not repeated.
A limit below the history that is not yet recorded is still exceeded.

**A rejected fix,** which was not built. Admitting less above the limit would hold payments back for 10 s at a time under a small limit, and until the archive has caught up after an outage.
An archive's fault would then stop payments while the disk still has space.

**The catch-up was not reproduced.** Three nodes on one core ran at their highest rate, and their directory archive was away until it lagged by 40 s. It caught up within 60 s, on 0.3.0 too.
The original runs had a saturated S3 server, which was not tried.

**Retries of archived IDs.** By `219b20f`, the stall was the load generator's own window. That commit also stopped verifying the repeats that time out. `bench` now resolves and compares them again,
through the same code as its payments. `repeats_that_time_out_are_resolved_and_compared` covers that. No test covers a client's stall.

**Test.** [`test_local_history_stays_near_its_limit`](../tests/system/test_backup.py), an expected failure.

**Without the fix.** `deletions_are_not_paced_a_tenth_above_the_limit` fails with the old threshold.
