# storage-5: An ID of a corrupt block denies outcomes to other IDs of its batch

Status: not reached

**Found by** the tester `storage`, a model acting as a tester. **Promise:** F15, B7.

**How it shows.** A batch has an ID of a block that is corrupt on every replica: other IDs of the batch get no outcome.

**Suspected cause,** from reading the code. `IdCheckResult::check_parts` (`crates/node/src/ingest/id_check.rs`) isolates a `StorageError::Corrupt` only down to a part, and a cold part has up to 64 IDs
(`COLD_PART_ID_COUNT`). `lookup::find_operations` (`crates/storage/src/history/lookup.rs`) fails as a whole at the first corrupt page. The client resends the
same operations, which form the same part again.

The archive's path handles this: `find_intact_operations` leaves only the affected IDs unresolved.

**Test.** [`test_id_of_a_corrupt_block_leaves_other_ids_their_outcomes`](../tests/known_bugs/test_storage.py), an expected failure.
