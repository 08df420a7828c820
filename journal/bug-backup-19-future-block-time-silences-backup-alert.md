# backup-19: Block time that is ahead silences the backup alert

Status: fixed

**Found by** a model acting as a tester, as a lead, which the developer `backup`, a model, reproduced in a unit test.

**How it showed.** All clocks were 400 days ahead, and were corrected. Block time never decreases, so it stood still there, and every restore point had that time.
`MergeledgerBackupOutdated` compares it with the present, so it could not fire for 400 days.

**Cause.** A restore point's time was derived from block time alone. So were the choice of one point per hour, and the blocks that a restore skips, which then covered only an hour after the point.

**Fix.** While block time stands still ahead of the leader's clock, a point also records that clock, and all three use it. While block time advances it is preferred, because one clock cannot move it.

**Tests.** `restore_point_has_the_real_time_while_block_time_is_ahead` failed without the fix. It was not run on real processes.

**Cost.** None. The timestamps of payments stay in the future.
