# storage-7: The scrub's read of a bad sector exits the node, and does so again after each start

Status: not reached

**Found by** the tester `storage`, a model acting as a tester. **Promise:** F15, F2.

**How it shows.** The scrub reads a bad sector: the node exits, and does so again after each start.

**Suspected cause,** from reading the code. `StorageError::from_read_error` (`crates/storage/src/error.rs`) treats only `EIO`, `NotFound` and `UnexpectedEof` as corruption. Any other read error
becomes `StorageError::Io`, for which `Replica::handle_error` (`crates/node/src/replica/events.rs`) stops the node.

**Test.** [`test_node_repairs_a_sector_that_the_scrub_cannot_read`](../tests/known_bugs/test_storage.py), an expected failure.
