# known-6: An archive with silent corruption is called restorable

Status: partly fixed

**Found by** the developers of 0.3.0, which are models, as a limit in [backup-audit.md](backup-audit.md).

**How it showed.** An object was corrupted without a change of its size or time. `backup create` and `status` called the archive restorable.

**Cause.** A requested audit read unchanged objects for only 5 s.

**Fix.** It reads all of them. A shard stays due until one pass finds it intact, also across failed audits and repairs. The pass waits until no chain is broken,
so the requests that the command repeats during a repair do not each read the archive. The time of an audit does not count towards `--timeout`.

**Tests.** `requested_reread_stays_due_until_it_has_read_every_object`. `test_backup_create_finds_corruption_that_keeps_an_object_version` passed in one run.

**Cost.** `backup create` takes time in proportion to the archive, at 24 MiB/s per core of the leader. The restorable block of `status` does not rise meanwhile, so
`MergeledgerBackupOutdated` can fire. A change of the leader starts the pass again.

**What remains.** `status` learns of such corruption only from a requested audit, `backup verify` or the scrub. Only a read shows it, and it can occur right after any read,
so no status can exclude it. Replacements are still outside the hash chain. Their own checksums, which are seeded with their names, detect corruption, but not another writer of the same lineage.

**Without the fix.** The unit test fails if a reread is due only in the requested audit. The limit of 5 s was not put back; only the Python test covers it.
