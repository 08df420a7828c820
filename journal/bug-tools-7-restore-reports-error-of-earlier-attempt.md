# tools-7: A repeated restore fails with the error of an earlier attempt

Status: not reached

**Found by** the tester `tools`, a model acting as a tester. **Promise:** K5.

**How it shows.** A failing restore is interrupted, and repeated after the repair: it reports the earlier error.

**Suspected cause,** from reading the code. `Restore::handle_request` (`crates/node/src/backup/restore.rs`) gives the error of `Stage::Incomplete(Some(_))` to the next request, whatever its plan and whenever it comes.

**Test.** [`test_repeated_restore_does_not_report_an_earlier_error`](../tests/known_bugs/test_backup.py), an expected failure.
