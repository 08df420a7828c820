# scopes-11: A tenant takes the remainder of another's old payment

Status: partly fixed

**Found by** the tester `scopes`, a model, on 0.5.0.

**How it showed.** A token transferred 5,000 between its own accounts, under the ID that 0.4.0 would have given the first settlement of another's payment. That payment's refunds then got
`exceeds_payment`. With a copied `reference`, a refund was answered as a replay, although the payer got nothing.

**Cause.** Any record with such an ID counted, whenever it was accepted, and whichever account it debited.

**Fix.** A settlement must be [of an earlier release](bug-scopes-10-tenant-redirects-old-refund.md), and debit the payees of its legs. A refund is replayed only if it paid their payers.
Forged transfers that are already stored no longer count.

**Still open.** If 0.5.0 committed a settlement *after* such a transfer, its record has the lower remainder, and later settlements continue from it. No money moves wrongly; the payee can
return the rest with a plain transfer. We did not build the correction. It needs the sum of all commits of the parent, instead of the last one. It would also raise a recorded remainder,
while the choice between two states, and the executor's refusals that store nothing, rely on remainders that never grow.

**Tests.** `settlement_counts_only_if_an_earlier_release_accepted_it`, `transfer_from_another_account_is_no_settlement`, `transfer_to_another_account_is_not_replayed_as_a_refund`, and those of scopes-10.
`known_bug_remainder_that_0_5_0_has_recorded_omits_a_forged_transfer` shows the open part.
