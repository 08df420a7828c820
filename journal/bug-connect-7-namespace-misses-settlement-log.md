# connect-7: In a namespace, a profile with narrower read ranges pays an edited settlement row again

Status: fixed

**Found by** the tester `connect`, a model, in the fix of [sheets-1](bug-sheets-1-read-ranges-hide-earlier-payment.md). **Promise:** I3.

**How it showed.** A profile refunded another namespace's payment, and a later run replaced the results. A profile of the same namespace that could not read that payment then imported the `id` with another parent, and it paid.

**Cause.** sheets-1 assumed that a namespace finds all of its own records. But the check finds a logged settlement through its parent's list, and an unreadable parent has none.

**Fix.** An unreadable parent in the settlement log stops every profile with read ranges. In a namespace a readable parent is enough, because its list has all of the namespace's settlements.
Looking up the derived ID instead would miss a settlement with a reassigned ID.

**Cost.** Such a profile also stops if the logged attempt did not commit. The message names a wider profile of [the same namespace](bug-respell-5-advice-leads-to-another-namespace.md), or another `id`.

**Test.** `edited_row_of_a_namespace_is_not_applied_again_if_its_first_parent_is_unreadable` fails without the fix.
