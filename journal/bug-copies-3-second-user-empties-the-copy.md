# copies-3: A second user's rejected import empties the copy of the results

Status: fixed

**Found by** the tester `copies` of 0.6.0, a model, in the fix of [respell-4](bug-respell-4-rejected-run-erases-paid-spellings.md).

**How it showed.** In a directory with the sticky bit, the second user's run left `.last-submitted` with 0 bytes, and a rounded ID paid again.

**Cause.** `fs::copy` truncated the other user's file, and then failed to change its mode. That error was tolerated as an unwritable directory.

**Fix.** [The append](bug-copies-2-later-run-replaces-the-paid-spellings.md) changes no mode and keeps every row. Only a failure to [create](bug-last-1-unwritable-copy-is-skipped.md) the file is tolerated.

**Test.** `run_that_omits_rows_extends_an_existing_copy` covers the append. Two users need root, so only the tester's script has that trigger.
