# losses-3: A mount that is lost while an archive is being added becomes the archive

Status: fixed

**Found by** the `losses` tester, a model acting as a tester.

**How it showed.** The mount was lost between the restarts of the first and the second row. The nodes made the empty mount point their archive, under `healthy`,
and deleted history. With the real archive back, lookups of confirmed payments timed out.

**Cause.** Every step created the marker until the first position was recorded, which needs two rows. The backup's uploader checked nothing in that time.

**Fix.** A node creates the marker only while the sequencer has no vote at all, and at most once per process. One vote shows that a marker exists somewhere.
The uploader writes nothing before that vote, and always checks the markers.

A mount that is lost before the first vote cannot be told from an empty directory that the operator has chosen. Nothing is recorded at that time, so nothing is lost.

**Test.** `mount_that_is_lost_after_the_first_row_has_the_archive_stays_empty` (simulator), which failed without the fix.

**Changed test.** `no_object_is_recorded_if_the_nodes_do_not_share_the_archive` waited for "is missing". A node whose first step follows the first vote now
creates no marker in its own directory, and reports that instead. The test accepts either error, and still requires that no block is archived.

**Script.** It shows the bug on be566a7, and passes now; one run each.

**Cost.** An operator who starts the first row with a wrong URL must run `backup recreate` after correcting it.
A new ledger's first checkpoint and restore point wait for the first vote.
