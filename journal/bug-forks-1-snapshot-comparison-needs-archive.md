# forks-1: A restarted node cannot install a snapshot while the archive is unavailable

Status: fixed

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
