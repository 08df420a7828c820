# known-1: An outdated copy of the archive is accepted

Status: fixed, except for a copy with the current head

Since 0.5.0, [heads](heads-and-seals.md) replace both kinds of marker, and nodes delete history only through the audited block. A copy with the current head
and a missing object is still extended, but causes no further deletion once an audit has run. The cost is that one lost object can fill the disks.
The test is `archive_that_lacks_an_object_causes_no_further_local_deletion`.

That copy cannot be refused: it has the names and bytes of an archive that has lost the object. Refusing both would keep later confirmed payments out of the only backup.
Extending it loses nothing while the original exists:

- Until an audit has run on the copy, the audited block is that of the original. So a node deletes only blocks that the original has, and that it has just read from the copy too.
- From then on, the audited block precedes the missing object, so the replicas keep every block that only the copy has.
- [Tails](bug-seals-6-leader-deletes-tails-of-outdated-copy.md) are deleted only if the copy has their blocks.

`known_bug_copy_with_the_current_head_and_a_missing_object_is_not_extended` shows the extension. The rest describes 0.4.0.

**Found by** the developers of 0.3.0, which are models, as a limit in [archive-repair.md](archive-repair.md#an-outdated-copy). A model acting as a tester wrote its script.

**How it showed.** A copy from the same range of 64 blocks, or one without `ID/progress/`, took the archive's place under `healthy`. Nodes wrote to it and deleted those blocks.
With the original back, the lookup of a confirmed payment timed out.

**Cause.** A progress marker covered 64 blocks, and an archive without any counted as one of 0.2.0. Deletions and moves checked no marker unless an object was missing.

**Fix.**

- Each block with which an object ends gets a marker, below `ID/progress-blocks/`, before the first vote for that object.
- The first step under rules version 4 marks that version's first block, also in an idle ledger. Once such a step is recorded, the sequencer's state
  names one exact marker that must exist, unless a later one does. So a copy that an earlier release wrote last is recognized too.
- A local deletion and a move's verification check the markers first. An object that is intact only in a copy no longer releases its blocks.

The range markers stay. Nodes of 0.3.0 read them during an upgrade, and they select the one directory that is listed if the expected marker is missing.

| Rejected | Reason |
| --- | --- |
| Exact markers directly in `ID/progress/` | The listing would grow by up to 430,000 names per day, and nodes need not have the permission to delete. |
| Checking every shard's last marker | The requests of one upload interval would be quadratic in the shard count. |
| Deleting only blocks that every shard has passed | One shard's corrupt object would fill every disk. |

**Tests.** `copy_that_lacks_one_upload_or_all_progress_markers_is_refused` and `copy_from_before_the_upgrade_of_an_idle_ledger_is_refused` (simulator). Both failed without the fix.

**Changed test.** `emptied_archive_is_started_again` expected that nodes fill a directory in which only `archive-marker` was created by hand. That is this bug.
It now requires the refusal, runs `backup recreate`, and makes the same checks.

**Script.** It shows the bug on be566a7, and passes now, also with `--without-progress`; one run each.

**Upgrade.** Clusters of e72dacc and of be566a7 with `local_history_mib` were upgraded a row at a time, once each, with payments and a backup after each row. No archive request failed,
a restore had as many export rows as the ledger, and a copy from before the upgrade was refused.

**Cost.** Up to one more small object per history object, and two more small reads per deleted segment. An archive whose newest progress markers were deleted needs `backup recreate`.

**What remains.** Shards upload concurrently. A copy that is made meanwhile can have the newest marker and lack another shard's object that ends no later. If it takes the archive's
place before any later object is recorded, it is accepted. Its content is that of an archive that has lost an object, which nodes must repair or report, and then extend.
So they do, and later objects exist only in the copy until the operator copies them back. `known_bug_copy_made_during_concurrent_uploads_is_accepted` (simulator) shows it.

No check of the archive can refuse every such copy. Take an archive, and delete one history object: the promises on repairs and lost objects require that nodes write to it.
A copy that passed that shard's directory before the object appeared, and the markers' directories afterwards, has the same names and bytes, whatever markers nodes write.
Only modification times or the mount differ, and the documented change of the archive's URL changes those too.

A second attempt looked for a narrower rule, and found none that is safe. Deleting an object's blocks only after a later marker exists does not help, because a slow copy can have
that marker too. Refusing to write until an audit has passed would stop the backup of all shards for one lost object. The accepted copy also ends as a complete one would:
its missing object is repaired or reported, and the original, which lacks the newer markers, is refused when it returns.

Before rules version 4, the check is that of 0.3.0, because its nodes write no exact markers.
