# tools-6: After SIGTERM to all nodes, a backup of all their directories lacks confirmed payments

Status: not reached

**Found by** the tester `tools`, a model acting as a tester. **Promise:** K10.

**How it shows.** All nodes get SIGTERM under load, and their directories are backed up: the backup can lack the last confirmed payments, without a warning.

**Suspected cause,** from reading the code. A block is answered once its cut and entries are durable, before its effects are logged. `run_event_loop` (`crates/server/src/driver.rs`) keeps answering until its
stop time, and then awaits only running jobs. `back_up_directories` (`crates/backup/src/offline.rs`) uses only logged effects, and does not execute the later cuts, nor warn that they have entries.

**Test.** [`test_backup_after_a_clean_stop_has_every_confirmed_payment`](../tests/known_bugs/test_backup.py), an expected failure. It depends on timing: the tester's script showed the bug in one of three runs.
