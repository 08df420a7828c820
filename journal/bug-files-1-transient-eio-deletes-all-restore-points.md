# files-1: Transient `EIO` from a directory archive makes the audit delete every restore point

Status: fixed

**Found by** the `files` tester, a model acting as a tester. **Promises:** K1, K4, A2. No release has it: the fix of [backup-14](bug-backup-14-unreadable-archive-object-is-never-repaired.md) caused it.

**How it showed.** For 10 s, reads of the archive failed with `EIO` while listing and deleting worked. The leader deleted all restore points within 30 ms.

**Cause.** That fix made an unreadable restore point or checkpoint count as corrupt. The audit deletes a corrupt one, and goes on to its predecessor. The argument that a failing
server is noticed at the marker did not hold: the audit reads no marker, and a cached one would be readable anyway.

**Fix.** Only bytes that were read, and fail their checksum, make a restore point or checkpoint corrupt. A read error fails the audit, so `status` reports a failing backup until a newer
object replaces the unreadable one. History objects are still repaired, which overwrites them with the same blocks and deletes nothing.

**Test.** [`test_restore_point_whose_read_fails_is_not_deleted`](../tests/system/test_backup.py), which injects `EIO` with strace, and fails without the fix.
A first attempt in Rust, with a link to `/proc/self/mem`, did not work.

**Cost.** None against 0.3.0.
