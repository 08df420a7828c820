# clocks-13: After a failed writeback, the SQLite indexer neither rebuilds its index nor exits

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** The thinly provisioned device under the index fails new writes for 5 s, and recovers. The indexer logs `disk I/O error` every second, and serves nothing. A restart exits with `cannot open`. Deleting the index ends that.

**Cause.** The kernel returns `EIO` for a page whose writeback has failed, which SQLite reports as `SQLITE_IOERR_CORRUPTFS`. `is_corruption` omits that code.

**Fix.** That code counts as corruption. This alone did not pass the test: `strace` showed that the header was unreadable too, so nothing identified the file as an index.
The store now remembers the inode of the file that it has created or opened, and rebuilds that one. A restarted indexer cannot know it, and exits with the advice to delete the file.
Remembering only audited files failed as well, because the first rebuild ran while the device still failed.

**Cost.** A transient `EIO` of a read causes a rebuild.

**Test.** `test_indexer_recovers_after_a_failed_writeback`. Its predecessor also accepted an exit.
