# clocks-13: After a failed writeback, the SQLite indexer neither rebuilds its index nor exits

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** The thinly provisioned device under the index fails new writes for 5 s, and recovers. The indexer logs `disk I/O error` every second, and serves nothing. A restart exits with `cannot open`. Deleting the index ends that.

**Cause**, as read. The kernel returns `EIO` for a page whose writeback has failed, which SQLite reports as `SQLITE_IOERR_CORRUPTFS`. `is_corruption` omits that code.

**Proposed fix**, not tried. Count that code as corruption.

**Test.** The expected failure `test_indexer_recovers_or_exits_after_a_failed_writeback`.
