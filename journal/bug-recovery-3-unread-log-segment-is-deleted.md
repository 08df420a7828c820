# recovery-3: A log segment that was unreadable at the start is deleted

Status: fixed

**Found by** a model that tested 0.5.0, and injected `EIO` into real nodes.

**How it showed.** The reads of one segment failed during a start of the only replica, or of all three. The ledger halted, and the node recycled the segment, with the only copy of 100 confirmed mints.

**Cause.** A segment is kept for the records that the replicas have indexed. An unreadable one has none.

**Fix.** After a scan that has missed synced records, the node recycles nothing until each of its replicas has finished the last block that was cut before its start. The next start reads the segment again.
Keeping the log whenever any replica is behind would be simpler, but a long snapshot transfer would then fill a healthy node's disk.

The sequencer's log needs no change: it is recycled only after a new snapshot, which a node writes only as the member of a generation.

**Cost.** After such a start, the log grows until the node has caught up.

**Test.** `log_segment_that_was_unreadable_at_the_start_is_kept_for_the_next_one`.
