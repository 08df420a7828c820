# known-20: Local history exceeds its limit, and the archive falls behind

Status: not reached

**Found in** [independent-check.md](independent-check.md). **Promise:** A1, A4, A6.

**How it shows.** A cluster with an archive is under load: local history exceeds `local_history_mib` by half or more, and an overloaded archive does not catch up after an outage.

**Suspected cause,** from reading the code. A node deletes only blocks that are archived and recorded, which takes over 10 s, and nothing slows the load when the archive lags.

**Test.** [`test_local_history_stays_near_its_limit`](../tests/known_bugs/test_backup.py), an expected failure. It covers only the local history. No test shows the archive's catch-up after an outage, or the suspected stall of a client's new payments behind its retries of archived IDs.
