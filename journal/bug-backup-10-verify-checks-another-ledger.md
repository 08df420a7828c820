# backup-10: `backup verify --profile` succeeds with another ledger's backup

Status: not reached

**Found by** the tester `backup`, a model acting as a tester. **Promise:** K2.

**How it shows.** A cluster's own backup is gone from an archive that holds another ledger's: `backup verify --profile` succeeds with the other one.

**Suspected cause,** from reading the code. `ArchiveOption::resolve_url` (`crates/cli/src/commands/backup/mod.rs`) takes the URL from the cluster, but `RestoreTarget::lineage` stays `None`.
`select_point` then chooses among all ledgers in the archive.

**Test.** [`test_verification_rejects_the_backup_of_another_ledger`](../tests/known_bugs/test_backup.py), an expected failure.
