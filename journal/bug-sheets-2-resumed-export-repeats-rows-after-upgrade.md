# sheets-2: After the upgrade from 0.5.0, a resumed CSV export repeats rows

Status: fixed

**Found by** the tester `sheets`, a model, in the fix of [listed-14](bug-listed-14-memos-print-alike.md).

**How it showed.** An export of 0.5.0 ended between its rows and its cursor, and one of those rows had the memo `CORP\nadia`. The new release printed that row and all later ones again, and exited with 0.

**Cause.** The new release doubles that backslash. The resumed export took each unequal line for a message from stderr, so one mismatch consumed all printed rows.

**Fix.** CSV rows are compared without backslashes and `'`, which covers both changed escapes in `memo` and `actor`. And if the output lacks the next row but has a later operation of the chunk, the export fails instead of printing that again.

Two options were rejected by reading. Comparing only IDs would accept a truncated row that a message has completed. Failing at every unmatched row would stop at the rows of another filter or of the ledger before a restore.

**What remains.** If a later release changes another printed value without extending the comparison, a mismatch in a chunk's last operation is not detected.

**Cost.** An output whose rows after the cursor were edited needs those rows removed.

**Test.** `resumed_export_accepts_the_escapes_of_0_5_0_and_fails_at_another_difference`.
