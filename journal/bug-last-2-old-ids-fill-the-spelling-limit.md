# last-2: 32 older IDs displace the last paid one, so a rounded ID pays again

Status: fixed, except for the middle of over 64 IDs

**Found by** the tester `last` of 0.6.0, a model, in the fix of [copies-2](bug-copies-2-later-run-replaces-the-paid-spellings.md). No release has it.

**How it showed.** Earlier files had paid 32 IDs of a long counter that round to one number. The next file's ID was rounded to it, and paid again.

**Cause.** The check kept the first 32 IDs per rounded number, which assumed one file. The copy has many, oldest first.

**Fix.** It reads the copy before the results, and keeps the oldest 32 and the newest 32. Only a submitted ID displaces another, but invalid ones count towards the 64.

The first fix kept only the newest 32. A model that reviewed it showed that 40 later rows, even invalid ones, then displaced a paid ID, which paid again.

**Tests.** `newest_paid_spelling_displaces_an_older_one_of_one_rounded_number` failed without the first fix, with 40 older IDs; it now has 80. `later_ids_of_one_rounded_number_do_not_displace_the_first_paid_one` fails with only the first fix.
