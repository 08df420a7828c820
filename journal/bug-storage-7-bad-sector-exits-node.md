# storage-7: The scrub's read of a bad sector exits the node, and does so again after each start

Status: fixed

**Found by** the tester `storage`, a model acting as a tester. **Promises:** F15, F2.

**How it showed.** A direct read of a segment failed with `ENODATA`. The node exited with `disk I/O failed`, and again after each start.

**Cause.** Of the device's errors, `StorageError::from_read_error` took only `EIO` for corruption. Direct I/O reports a medium error as `ENODATA`.

**Fix.** `ENODATA`, `EILSEQ`, `EBADMSG` and `EUCLEAN` are corruption too. Reads of the log use the same function, and so does the opening of an atomic file now.

**Test.** `read_error_of_a_bad_sector_or_of_corrupt_metadata_is_corruption` in `storage/src/error.rs`. The script showed the bug on be566a7, and passes on the fixed build, in one run each.
It injects the error with `strace`; no failing device was used.

**Cost.** None.

**Limit,** from reading the code. The repair links and renames the file. If the file system refuses that for a corrupt inode, the node still exits, as after any failed write.

**Without the fix.** The test fails at `ENODATA`.
