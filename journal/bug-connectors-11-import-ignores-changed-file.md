# connectors-11: An import does not stop when its file changes

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** I1.

**How it showed.** The last 25 of 50 rows were deleted during an import. All 50 were paid, and the exit code was 0.

**Cause.** The file was compared only when a window had been read, which is up to three windows before its rows are submitted.

**Fix.** The import compares the file before each window and each stage, and at the end. After a change it submits nothing more, writes the results, and exits with 1.

**Test.** `change_of_the_file_stops_the_later_stages`. **Script.** 0.3.0 pays 50 rows. The fix pays 2, the second of which was in flight.

**Cost.** One `stat` per stage.

**Without the fix.** On be566a7, the test's import pays all 2,000 rows, and exits with 0.
