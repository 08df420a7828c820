# last-3: One oversized ID hides the rest of the copy, so a rounded ID pays again

Status: fixed

**Found by** the tester `last` of 0.6.0, a model, in the fix of [copies-2](bug-copies-2-later-run-replaces-the-paid-spellings.md). No release has it.

**How it showed.** A skipped row's `id` had 12 KiB of zero bytes. Every later row of the copy was then ignored.

**Cause.** As JSON, that row exceeded the 64 KiB that a reader accepts, and a reader of results ends at its first error.

**Fix.** The copy omits invalid IDs, which have paid nothing.

**Elsewhere.** By reading, results in JSON Lines can have such a line themselves, which hides the later rows of that run. That was not fixed, and falls under [respell-4](bug-respell-4-rejected-run-erases-paid-spellings.md).

**Test.** `oversized_id_hides_no_later_paid_spelling` fails without the fix.
