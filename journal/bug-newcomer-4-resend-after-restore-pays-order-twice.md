# newcomer-4: The resend after a restore pays a retried order twice

Status: fixed

**Found by** the tester `newcomer`, a model, on 0.5.0.

**How it showed.** After block N, an order was refused, and its second attempt committed. The ledger was restored to N, and the caller followed the manual. The merchant got the amount twice:
at once if the caller resent both attempts, and at the next rerun of `commit_once` if it resent only the commit.

**Cause.** Numbered attempts need a refusal to be final, and a restore forgets it. The manual treated lost refusals like lost commits.

**Fix.** The procedure first cancels each lost refusal, which makes it final again. A settlement's key cannot be cancelled, so the lost commit is resent under the first lost key,
where a rerun finds it. `resend_order` in the recipes does both.

| Rejected | Reason |
| --- | --- |
| A restore keeps the later refusals | The archive has them only with `--to-block`, and not for the blocks that a disaster loses. |
| Cancelling every ID that got a refusal | `id_conflict` is not the ID's outcome, so that would cancel a lost commit. |
| Resending all keys of a settlement until one commits | An earlier attempt may have had another amount. |

**Cost.** Callers must keep their refusals too, or rerun each order from its first attempt.

**Tests.** `test_retried_transfer_is_paid_once_after_a_restore` and `test_retried_refund_is_paid_once_after_a_restore`.
