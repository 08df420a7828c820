# respell-4: A rejected import erases the paid spellings, so a rounded ID pays again

Status: fixed, except for edited results and an unwritable directory

**Found by** the tester `respell`, a model, in the fix of [connect-1](bug-connect-1-reformatted-row-pays-again.md). **Promise:** I3.

**How it showed.** A paid ID of 19 digits became `1.23457E+18`. The import rejected it, advised formatting the column as text, and offered a lookup that found nothing. The reformatted `1234567890123450000` then paid again.

**Cause.** The rejected run replaced the results, which were the only record of the paid spelling. And the advice could not restore the digits, while its lookup was that of the altered text.

**Fix.** The results file is written when and as it was. A run of payments that omits rows first copies it to `RESULTS.last-submitted`, under the file's lock, if it has a `committed` or `unknown` row. The checks for spellings and edited rows read both files.
The message says to take the IDs from the original file, and that the lookup finds only the exact text.

| Use of the results file | Now |
| --- | --- |
| A run submits every row, also to resume | Makes no copy, and removes an existing one at its end. |
| Invalid rows or predicted refusals stop a run, also repeatedly | The results list that run's rows. The copy has those of the last run that submitted. |
| `--skip-invalid` with invalid rows, or `--dry-run` with the same `--results` | The same copy is made. |
| Overlapping runs | Each `--results` has its own copy, and a locked file is not copied. |
| `/dev/null`, `/dev/stdout`, accounts, or an unwritable directory | No copy. |

**Options that were rejected by reading.**

| Option | Why not |
| --- | --- |
| A rejected run leaves the results unchanged | They are the only complete list of invalid rows, and a script would read last month's `committed`. |
| The new results also list the earlier IDs | The file has one row per input row. |
| A log of every ID | It grows without bound, and each old ID could cause the stop of [respell-3](bug-respell-3-payroll-stops-in-october.md). |

**What remains.** A later run replaced the copy, until [copies-2](bug-copies-2-later-run-replaces-the-paid-spellings.md) made it append. An unwritable directory gets no copy.
A killed run of a valid file lists only its finished windows, and another valid file under the same name replaces the results.
Results to which a user has added a column are not read: `known_bug_reformatted_number_is_found_in_results_with_an_added_column`.

**Cost.** A run that omits rows copies and syncs the results, and the next check reads both files; not measured.

**Test.** `run_that_omits_rows_keeps_the_paid_spellings` fails without the fix.
