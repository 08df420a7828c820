# backup-20: One replica's corrupt history fails a backup of stopped nodes

Status: fixed

**Found by** a model's review of the fix of [tools-6](bug-tools-6-clean-stop-backup-lacks-confirmed-payments.md), as a lead, which the developer `backup`, a model, reproduced.

**How it showed.** With the directories of three rows, of which one had a corrupt segment, `backup create` failed with "cannot execute block".

**Cause.** The execution of the last cuts reads history to check IDs. It chose each shard's replica when it opened the shard, and tried no other after a later read error.

**Fix.** The error names its shard, and the execution starts again with that shard's next replica. Differing effects still fail at once.

**Tests.** `last_cut_is_executed_with_another_replica_if_one_has_corrupt_history` failed without the fix.

**Cost.** Each retry loads all shards again.
