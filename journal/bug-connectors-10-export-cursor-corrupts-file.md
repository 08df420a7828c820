# connectors-10: A resumed export overwrites earlier rows, or keeps a partial header, and exits with 0

Status: not reached

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** I12.

**How it shows.** A resumed export writes without `O_APPEND`, or after a partial header: it overwrites earlier rows or keeps that header, and exits with 0.

**Suspected cause,** from reading the code.

1. `crates/cli/src/durable_file.rs`: `sync_stdout` accepts any regular file, and `remove_partial_stdout_line` seeks to the end only if it has truncated.
2. `crates/cli/src/commands/export.rs`, `start_output`, writes the header before the first cursor, and repairs the output only if a cursor exists.

**Test.** [`test_resumed_export_without_o_append_keeps_earlier_rows`](../tests/known_bugs/test_export.py), [`test_resumed_export_replaces_a_partial_header`](../tests/known_bugs/test_export.py), all expected failures.
