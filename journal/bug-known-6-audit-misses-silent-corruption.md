# known-6: An archive with silent corruption is called restorable

Status: not reached

**Found in** [backup-audit.md](backup-audit.md). **Promise:** K1.

**How it shows.** An archive object is corrupted without a change of its size or time: `backup create` and `status` call the archive restorable until a reread reaches it.

**Suspected cause,** from reading the code. An audit trusts an object whose version is unchanged. A requested audit rereads such objects for only `REREAD_DURATION` (5 s, `crates/backup/src/audit/mod.rs`), and the archive's scrub is far slower than peak load writes. Replacements in `repairs/` are outside the hash chain.

**Test.** [`test_backup_create_finds_corruption_that_keeps_an_object_version`](../tests/known_bugs/test_backup.py), an expected failure. It slows the archive's reads, which stands for a large archive. No test covers the replacements.
