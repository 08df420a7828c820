# feeds-2: A truncated SQLite index stops the indexer at every start

Status: fixed

**Found by** the tester `feeds`, a model. **Promise:** X8.

**How it showed.** An index lacked its last page, or had a zeroed sector in its first. The indexer exited, instead of rebuilding it.

**Cause.** Opening reads the schema, to reject another program's file. That failed before the check that replaces a corrupt index.

**Fix.** The indexer sets SQLite's `application_id`. A file whose schema is unreadable is replaced if its header has that ID.
Any other such file may be another program's, so it stays, and the message says to delete it if it was an index. That includes an index that only 0.3.0 has written.

**Tests.** `file_with_an_unreadable_schema_is_replaced_only_if_it_is_an_index` fails without the ID. The tester's script passes, one run.

**Cost.** None.
