# backup-4: After a restore with a declared loss, the object cannot be put back

Status: not reached

**Found by** the tester `backup`, a model acting as a tester. **Promise:** A9, K3, L10, R5.

**How it shows.** A lost object is put back after a restore that declared it lost: the ledger never reads it, and lookups of its IDs time out.

**Suspected cause,** from reading the code. `CatalogWriter::append_lost_blocks` (`crates/storage/src/history/archive/inheritance.rs`) writes entries with `object_hash: UNKNOWN_HASH`.
`EntrySource::read_and_shorten` (`reader.rs`) requires `header.hash == entry.object_hash`, so it rejects every original object.
`ChainReader::read_original` (`chain.rs`) uses `is_hash_compatible`, finds the link intact, and so repairs nothing.

Accepting the hash is not sufficient: an entry has the range of an ID list, which can span many objects, and a read covers only the entry's first object.

**Test.** [`test_lost_object_can_be_put_back_after_a_restore`](../tests/known_bugs/test_backup.py), an expected failure.
