# seals-6: The leader deletes the tails of an outdated copy of the archive

Status: fixed

**Found by** the tester `seals`, a model, on 0.5.0.

**How it showed.** A snapshot replaced the archive while the cluster ran. The leader deleted all of its tails, and a restore from it lacked 10 confirmed mints that it had had.

**Cause.** The leader deleted what the restore point in its memory covered, but had written that point to the other archive. The audit also deleted corrupt objects,
and wrote its state and verification markers, without checking the head.

**Fix.** Before a deletion, the leader reads from the mounted archive the directories of the history objects with the tails' blocks, the head, and a point that covers them.
The audit changes only an archive that has the recorded head.

| Rejected | Reason |
| --- | --- |
| Checking only the head and the point | `backup recreate` gives a copy both before it has the history. |
| Deleting through the audited block | The first audit of a copied archive takes hours, and one lost object stops it. Tails would pile up in a directory that is listed every second. |

**Cost.** One more read per tail, and about four requests per shard and 5 s. A new leader lists all history objects, in the background. Tails stay up to 5 s longer.

**What remains.** No store deletes conditionally on another object. A swap within the milliseconds between the check and a batch of 256 deletions is not noticed.

**Tests.** `tails_stay_in_an_archive_that_lacks_the_head_or_the_point`, `missing_history_object_retains_only_its_tails_until_it_is_repaired` and `audit_changes_nothing_in_an_outdated_copy`.
