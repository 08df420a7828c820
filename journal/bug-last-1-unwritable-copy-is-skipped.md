# last-1: An unwritable copy of the results is skipped, so a rounded ID pays again

Status: fixed

**Found by** the tester `last` of 0.6.0, a model, in the fix of [copies-2](bug-copies-2-later-run-replaces-the-paid-spellings.md). No release has it.

**How it showed.** One rejected import under `sudo` left a `.last-submitted` of root. The usual user's later runs silently added nothing to it, and a rounded ID paid again.

**Cause.** The error that is tolerated for an unwritable directory was also tolerated for an existing file.

**Fix.** If the file exists, the run fails before it replaces the results, and names the file.

**Cost.** Such a run needs the file's owner, or its removal. A run that submits every row is unaffected.

**Test.** `test_unwritable_copy_of_the_results_stops_a_run_that_omits_rows` fails without the fix.
