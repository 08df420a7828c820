# safety-3: A restore loads a checkpoint that another copy of the cluster wrote

Status: fixed

**How it showed.** A disk snapshot ran for 25 s with the original's archive. The original's restore then had 11 accounts with the copy's floors.

**Cause.** A restore took the newest name in a listing, and no second replica compared a checkpoint.

**Fix.** The copy is [fenced](heads-and-seals.md) before it writes. The sequencer records a checkpoint only once a sibling has had the same state digest at its block.
Heads and restore points name those checkpoints with their hashes, and a restore loads no other.

**Tests.** `copy_of_a_running_cluster_is_fenced_and_the_original_keeps_the_lineage`, `old_disks_are_fenced_and_the_current_ones_still_own_the_ledger` and `checkpoint_is_recorded_only_after_a_sibling_has_had_its_state`.

**What remains.** Restore points of earlier releases name no checkpoints, so theirs still come from the listing.
