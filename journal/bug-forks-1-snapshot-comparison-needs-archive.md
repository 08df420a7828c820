# forks-1: A restarted node cannot install a snapshot while the archive is unavailable

Status: partly fixed

**Found by** the `forks` tester, a model acting as a tester. **Promises:** F2, A6. No release has it: the fix of [operator-5](bug-operator-5-snapshot-keeps-diverged-history-pays-twice.md) caused it.

**How it showed.** A node and the archive failed together. The node restarted, and repeated its snapshots every 5 s until the archive returned.

**Cause.** The comparison began at the receiver's first local block, or 1,024 non-empty blocks back. The source had deleted some of those locally, and needed the archive for them.

**Fix.** While the receiver's archive is not current, it first asks with a snapshot's request, which the source answers from its catalog. It then skips the deleted blocks, except for its
last four ID windows. Those are 64 blocks at the default interval, twice what a diverged replica can finish. If the source has deleted some of those, the receiver imports the source's
catalog, as it would if it were further behind. Its own unchecked blocks are then only retained for repairs, and answer no lookup.

**Failed attempt.** The first fix waited for the archive in that last case, which I took for rare. The script still failed, twice in two runs: when a node and the archive fail together,
the deletions end just there.

**Test.** `snapshot_needs_no_archive_wherever_the_receivers_history_ends` (`storage`).

**Cost.** One more request per transfer that skips blocks. A receiver that imports the catalog needs the archive for those blocks from then on.

**What remains.** Such a receiver votes, so commits continue when a second node is paused. But if the superseded blocks have IDs outside their time order, it accepts no batch until it has indexed them from
the archive. 0.3.0 did that only for a receiver that lacked those blocks. The script therefore still fails, with one shard of two `recovering`.
`known_bug_replica_whose_last_blocks_the_source_has_deleted_needs_the_archive` shows it. Keeping the unchecked blocks instead would bring back a case of operator-5, which is worse.
It takes a `local_history_mib` so small that the source deletes blocks within about 13 s of the archive's end.

Two smaller fixes were considered by reading, and not built.

- The source could keep those 13 s. Then a receiver with every archived block would need no archive, as in 0.3.0. But that exceeds the limit in exactly these configurations (A4).
- The receiver could trust its [verified](bug-known-3-tied-replicas-answer.md#results-need-two-replicas) blocks. But those of another copy of the cluster are verified too.

A fix that is left to try: copy the source's index with its catalog, which known-15 needs too. It takes a new request, paged by key, and a run writer that resumes.

**Without the fix.** The storage test fails if the receiver always requests the blocks.
