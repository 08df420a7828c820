# portals-2: Some corruptions of its SQLite schema stop the indexer at every start

Status: fixed

**Found by** the tester `portals`, a model. **Promise:** X8. It remained after the fix of feeds-2.

**How it showed.** With one sector of the first page zeroed, the indexer exited. With a changed bit in a column's name, it ran and never indexed.

**Cause.** Opening checked only the names of three tables.

**Fix.** If the file has the index's `application_id` and this schema version, the columns of all five tables must equal those of a new index. Otherwise it is rebuilt.

**Tests.** `index_with_any_corruption_of_its_schema_is_rebuilt` fails without the fix. The tester's script passes, in one run.

**Cost.** An index whose table an operator has dropped or altered is rebuilt as a whole.
