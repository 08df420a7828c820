# backup-9: A corrupt backup makes an intact, earlier one of the same ledger unusable

Status: fixed

**Found by** the tester `backup`, a model acting as a tester.

**How it showed.** Two backups of stopped nodes were in one archive, and the later one was corrupt. `--to-block` with the earlier one's block failed.

**Cause.** The restore always took the newest backup of a lineage.

**Fix.** If several backups of the lineage reach the block, `RestoreSource::open` verifies them in turn, and takes the first intact one. `backup verify` reports the last block
that any of them reaches. A restore that inherits a backup of stopped nodes names the directory that it needs. An option to choose a backup was rejected, because the default would still fail.

**Tests.** `test_corrupt_backup_leaves_an_earlier_one_restorable`. The script exits with 1 on be566a7, and with 0 now; one run each.

**Cost.** With several such backups, the command reads at least one of them whole, with all accounts in memory, also before an inheriting restore.

**Without the fix.** The test shows the bug on be566a7.
