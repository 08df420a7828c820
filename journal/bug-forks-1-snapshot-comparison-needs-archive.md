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

**Second cause.** The import removed the receiver's index of the superseded blocks. If those had IDs outside their time order, it voted, but accepted no batch until it had indexed them from the archive.

**Second fix,** by the developer `halts`, a model. While the archive is not current, the receiver copies that part of the source's index, paged by key (`index/copy.rs`). Its own unchecked blocks still answer no lookup.

- An index omits the IDs that its catalog's ranges cover, and replicas choose different ranges. So the source answers only if its catalog entries equal the receiver's.
- A merged run can also cover blocks that the receiver has deleted itself. The import now keeps that part of the run.
- After a refusal or an error, the transfer continues without the index.

Reading this code also found [halts-1](bug-halts-1-import-reattaches-diverged-segments.md).

**Tests of the second fix.** `node_that_restarts_during_an_archive_outage_serves_without_the_archive` (`simulator`) and the tests in `storage/tests/history/catalog_import.rs`, which replace the expected failure.
The tester's script was not kept. A new one kills a node and removes the archive under load with 20% random IDs. The restarted node served 0 of 2 replicas before the fix, and both with it, in one run each.

**Cost of the second fix.** The snapshot protocol has one more request, which 0.3.0 refuses. The vote waits for the copy, about 19 bytes per indexed ID, and for one pass over a run that must be shortened.

**Outside the fix.** As in 0.3.0, a new replica needs the archive for its index, and so does one that lacks over 16,384 deleted blocks: a longer copy would delay its vote.
So does a receiver whose source runs 0.3.0, or changes between the catalog and the index. It may then lack an index that 0.3.0 would have kept.

**Not built.** The source could keep its last 13 s of archived blocks, but that exceeds `local_history_mib` (A4). The receiver could trust its
[verified](bug-known-3-tied-replicas-answer.md#results-need-two-replicas) blocks, but those of another copy of the cluster are verified too.

**Without the fixes.** The first storage test fails if the receiver always requests the blocks. The scenario fails without the copy.
`source_may_change_or_refuse_at_every_request` gets wrong lookups if the source does not compare the catalog entries.
