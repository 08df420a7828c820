# safety-3: A restore loads a checkpoint that another copy of the cluster wrote

Status: fixed, except for old restore points whose history cannot replace a checkpoint. A fix is left to try.

**How it showed.** A disk snapshot ran for 25 s with the original's archive. The original's restore then had 11 accounts with the copy's floors.

**Cause.** A restore took the newest name in a listing, and no second replica compared a checkpoint.

**Fix.** The copy is [fenced](heads-and-seals.md) before it writes. The sequencer records a checkpoint only once a sibling has had the same state digest at its block.
Heads and restore points name those checkpoints with their hashes, and a restore loads no other.

**Tests.** `copy_of_a_running_cluster_is_fenced_and_the_original_keeps_the_lineage`, `old_disks_are_fenced_and_the_current_ones_still_own_the_ledger` and `checkpoint_is_recorded_only_after_a_sibling_has_had_its_state`.

## Restore points of 0.4.0 and earlier

They name no checkpoints, so theirs came from the listing. A model that read the journal listed that.

**Fix.** A restore ignores a checkpoint without a recorded hash wherever the hash-chained history determines every account from block 1. An offline backup keeps its checkpoints, because it has one writer.

**Cost,** not measured: such a restore, and its `backup verify`, replay all history instead of the blocks after the checkpoints.

**What remains.** The listing still decides for a ledger that was itself restored, that ran under rules 1, or that has a declared loss. History has no order of updates within a block of rules 1, and a declared loss has no outcomes, so dropping the checkpoint would make those backups unrestorable.
Restored ledgers are excluded by caution only. Left to try: replay the inherited history too, and compare an unnamed checkpoint with the fields that history does determine.

**Tests.** `restore_replays_complete_history_instead_of_an_unnamed_checkpoint` fails without the fix, and the remainder is `known_bug_restore_that_needs_an_unnamed_checkpoint_loads_no_foreign_one`. Both check the plan.
The tester's script needs a binary of 0.4.0, and was not rerun. The online archives of the release fixtures have no checkpoints, so their test covers the replay from block 1.
