# last-2: 32 older IDs displace the last paid one, so a rounded ID pays again

Status: fixed

**Found by** the tester `last` of 0.6.0, a model, in the fix of [copies-2](bug-copies-2-later-run-replaces-the-paid-spellings.md). No release has it.

**How it showed.** Earlier files had paid 32 IDs of a long counter that round to one number. The next file's ID was rounded to it, and paid again.

**Cause.** The check kept the first 32 IDs per rounded number, which assumed one file. The copy has many, oldest first.

**Fix.** It keeps the newest 32, and reads the copy before the results. Older ones are forgotten, as when the copy had one file.

**Test.** `newest_paid_spelling_displaces_the_oldest_of_one_rounded_number` fails without the fix.
