# backup-11: A whole row gives no backup if its `sequencer_only` voter stopped first

Status: fixed

**Found by** the tester `backup`, a model acting as a tester.

**How it showed.** A row's `sequencer_only` voter stopped before its other node, and `backup create` refused their directories.

**Cause.** The command required that the sequencer's log reach the shards' last block.

**Fix.** The backup ends with that log, because a later block may use an asset that it lacks. The command warns of the later blocks. A later checkpoint is undone, as for backup-1.

**Tests.** `backup_ends_with_the_sequencer_log_although_checkpoints_are_later`. The script exits with 1 on be566a7, and with 0 now; one run each.

**Cost.** None.

**Without the fix.** The test fails if the sequencer's log must reach the shards' last block.
