# known-13: Segments of a moved replica are logged as corrupt

Status: fixed

**Found in** [archive.md](archive.md). **Promise:** F15.

**How it showed.** In one run, four nodes logged six segments as corrupt, with "No such file or directory", after their replicas had moved.

**Cause.** A read or a scrub step that outlives `Store::remove_shard` misses its file, and recorded that as corruption. The test shows this path. No attempt on a cluster has shown the message again,
so it is not proven that the run took the same one.

**Fix.** A shard's handle is marked before its files are removed or reopened. Its late reads still fail, but record, log and count no corruption.

**Test.** `late_reads_of_a_removed_shard_report_no_corruption` in `storage/tests/history/scrub.rs`. The bug has no script.

**Cost.** None.

**Without the fix.** The test finds a file marked as corrupt.
