# backup-13: `backup recreate --declare-lost` takes 20 s per object of inherited history

Status: fixed

**Found by** the tester `backup`, a model acting as a tester.

**How it showed.** `backup recreate --declare-lost` declared one inherited object per 20 s.

**Cause.** A gap in inherited history ended with its catalog entry, and a replica checked its oldest loss only every 20 s.

**Fix.** A gap extends to the end of its lineage's blocks. Each backup request also makes the check due at once, and the command repeats its request every 2 s, which serves separate gaps.

**Tests.** `lost_inherited_objects_need_one_declaration`. The script exits with 1 on be566a7, and with 0 now; one run each.

**Cost.** A binary search of the catalog per inherited gap.

**Without the fix.** On be566a7, the test finds three declarations instead of one.
