# sheets-1: With read ranges in `global`, an import pays a respelled or edited row again

Status: fixed; another profile's unreadable payment is found only through the earlier results or the settlement log

**Found by** the tester `sheets`, a model, in the fix of [readers-4](bug-readers-4-import-with-read-ranges-panics.md). **Promise:** I3.

**How it showed.** A profile with `--read-accounts 7 --namespace global` imported a row without a readable account, or a payment with one such leg. It paid again after `0021` became `21`, or after a transfer became a refund.

**Cause.** The fix of readers-4 admitted such rows, but the safeguards took a filtered lookup for the whole ledger. A hidden record counted as an unused ID, and a record without its hidden legs as another payment. A namespace reads its own records in whole, so only `global` is affected.

**Fix.**

| Case | Now |
| --- | --- |
| The row's own commit would be unreadable: a payment without a readable account, or a capture between two unreadable accounts | The row is forbidden, as 0.5.0 rejected it. So a payment with the content of an admitted row is always readable. |
| Some legs are unreadable | The row passes the same filter before every comparison, also for the totals of refunds. |
| The earlier results list the `id` with a block and without a refusal, and the profile sees no such record there | The import stops. |
| The settlement log lists the `id` under another parent, and that parent or one of its commits is unreadable | The import stops. |

Admitting the unreadable rows and trusting the results file was rejected: a renamed file would lose the safeguard against leading zeros.

**What remains.** Another profile made a payment that this one cannot read, its row is edited into a settlement, and the results no longer list its block. That is the missing evidence of [runbooks-1](bug-runbooks-1-edited-settlement-row.md).

**Cost.** Such a profile cannot import the rows of the first case. It also stops at a respelled payment that differs only in unreadable legs, and at the results of a rehearsal on another ledger. No lookup is added.

**Tests.** `row_whose_commit_would_be_unreadable_stops_the_import`, `respelled_payment_with_an_unreadable_leg_is_not_applied_again` and `edited_row_whose_original_is_unreadable_is_not_applied_again`.
The tester's script now ends at its first import, which is rejected. With that exit code tolerated, no case pays twice: its third case pays only the refund, which the script still counts as a change.
