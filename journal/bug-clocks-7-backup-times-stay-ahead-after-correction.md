# clocks-7: After a corrected clock jump, backups keep the future time

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** The voters' clocks were five days ahead for three seconds. Later backups are five days ahead in `backup list` and in `mergeledger_restorable_time_seconds`, so `MergeledgerBackupOutdated` cannot fire. 0.4.0 gave the real time.

**Cause.** Block time rises by 1 µs per cut during a stall, so the uploader's `has_advanced` is always true. By the code, hourly points are then deleted, and a restore from an older copy can reuse block numbers.

**Fix.** Block time counts as stalled unless it has gained more than 1 µs per block since the uploader's previous step. The scrub's verification age still uses block time, like the durations of [clocks-6](bug-clocks-6-stalled-block-time-removes-memory-bounds.md).

**Test.** `test_backup_has_the_real_time_after_a_corrected_clock_jump`, which fails without the fix.
