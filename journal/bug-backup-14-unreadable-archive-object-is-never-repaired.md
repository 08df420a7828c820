# backup-14: An archive object with an unreadable sector is not repaired, and `status` calls later blocks restorable

Status: fixed

**Found by** the `backup` tester, a model acting as a tester.

**How it showed.** One sector of a history object returned `EIO`. All replicas had the blocks, but none repaired it, `status` called later blocks restorable, and a restore failed.

**Cause.** The directory backend reported `EIO` as an outage. Only a missing or corrupt object is repaired, or ends the restorable blocks.

**Fix.** `EIO` from reading a file that has opened is corruption of that history object. Checkpoints and restore points were included at first, which caused [files-1](bug-files-1-transient-eio-deletes-all-restore-points.md). Repairs and declarations follow from that one classification. ID lists did too, which caused [files-5](bug-files-5-transient-eio-overwrites-id-list.md).
Any error from opening or listing is still an outage. A file server that returns `EIO` for all data causes no repair and no reported loss, because both need a read of the marker.

**Test.** `unreadable_sector_is_corruption_and_another_read_error_is_an_outage` (`archive`), which failed with the classification removed. A real `EIO` needs root, so only the script has one.

**Script.** It shows the bug on be566a7, and passes now; one run each.

**Cost.** A transient `EIO` makes a replica write an intact object again.
