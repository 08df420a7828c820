# heads-3: Read errors at a start quarantine the only ID index of deleted blocks

Status: fixed

**Found by** a model that attacked the fix of [recovery-1](bug-recovery-1-read-error-at-start-discards-history.md).

**How it showed.** An archive object was lost, and the index runs were unreadable during one start. The node quarantined them, and the ledger stayed `unavailable`.

**Cause.** That fix took every run for rebuildable. A run of locally deleted blocks needs the archive.

**Fix.** Such a run is kept like a catalog.

**Test.** `read_error_at_the_start_removes_no_catalog_and_no_run_of_deleted_blocks`.
