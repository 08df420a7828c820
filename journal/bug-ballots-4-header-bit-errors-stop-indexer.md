# ballots-4: Some bit errors in a SQLite index's first page stop the indexer

Status: fixed

**Found by** the tester `ballots`, a model. **Promise:** X8. It remained after the fix of portals-2.

**How it showed.** 13 of 943 single-bit errors made the indexer exit at each start: in the case of a table's name, and in bytes 18, 47 and 60 to 63.

**Cause.** The names were compared with their case, which SQLite ignores. The bytes are the versions of SQLite's format and of the schema.

**Fix.** The comparison ignores the case. A wrong version still makes the indexer exit: no checksum distinguishes it from a newer release's file, which must not be deleted. Deleting the file rebuilds the index.

**Tests.** `index_with_any_corruption_of_its_schema_is_rebuilt` fails without the fix. The tester's script also requires a rebuild after a wrong version, and was not rerun.

**Cost.** None.
