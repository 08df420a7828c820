# rules-9: A period cap that one block removes and adds again keeps its usage

Status: fixed, except in a restore from a point that predates rules 6

**Found by** a model that tested 0.5.0.

**How it shows.** Two updates of one block remove a used daily cap, and set it again. An account that ends with the cap keeps its usage, which neither order gives, and its next debit is `period_cap_exceeded`.

**Cause**, as read. `StagedLimits` keeps only a block's final limits, so `change_limits` runs once. A restore folds updates in the same way.

**Fix.** Under rules 6, each update changes the usage by itself, in the block's order. A restore does the same from the first block of rules 6 on, which restore points now carry, also through further restores.

**Cost.** One field in the configuration and in restore points. A restore point that predates the activation of rules 6 lacks that block, so its tails replay as under rules 5 until the next point is written.

**Tests.** `cap_that_one_block_removes_and_adds_has_no_usage`, the system test of that name, and `replay_into_any_shard_count_equals_execution`. The two reference models of period usage now also apply each update by itself under rules 6.
A script with the binary of 0.5.0 made such updates before and after the upgrade. Two successive restores kept every usage.

**Expected failure.** `known_bug_restore_from_a_point_of_0_5_0_resets_the_usage_of_a_removed_cap` removes that block from the restore points. Tails do not record their rules, so a fix needs another format of tails, or no cut before the first point.
