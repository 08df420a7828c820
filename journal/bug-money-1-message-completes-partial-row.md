# money-1: An error message completes a partial row, and a replay pays that leg twice

Status: fixed

**Found by** the tester `money`, a model acting as a tester. **Promise:** I12, K9.

**How it showed.** An export into an append-only file with `2>&1` was cut inside a timestamp. The second resume exited with 0 and repeated the leg, and `backup replay` paid it twice.

**Cause.** The first resume could not remove the partial row, and its message supplied the line break. The replay ignored `timestamp`, so the joined line was a valid leg.

**Fix.** If stderr is the output and a partial row may remain, the message has no line break, so every resume stops until it can remove both. Other programs can append a line too, so the replay also rejects a CSV row whose `timestamp` does not end in `Z`.

**Tests.** `test_error_message_does_not_complete_a_partial_row` and `row_that_a_message_completes_is_an_error`. The tester's script fails before the fix and passes now.

**Cost.** A CSV file with reformatted timestamps needs `--ignore-column timestamp`.

**Without the fix.** The Python test's export exits with 0 on be566a7. The unit test fails without the check of the timestamp.
