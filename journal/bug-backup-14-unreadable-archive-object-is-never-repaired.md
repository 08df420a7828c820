# backup-14: An archive object with an unreadable sector is not repaired, and `status` calls later blocks restorable

Status: not reached

**Found by** the tester `backup`, a model acting as a tester. **Promise:** A7, K1, K2.

**How it shows.** An archive object has an unreadable sector: it is never repaired, and `status` calls later blocks restorable.

**Suspected cause,** from reading the code. `Archive::convert_result` (`crates/archive/src/lib.rs`) turns `EIO` from `read_file` into `Unavailable`, for which `is_object_loss` is false. So
`ChainReader::read_link` returns before the repair. `ChainAudit::reread_links` fails without setting `corrupt_block`, and the next periodic audit, which
trusts the verification marker, publishes the newest block.

**Test.** [`test_archive_object_with_an_unreadable_sector_is_repaired`](../tests/known_bugs/test_backup.py), an expected failure.
