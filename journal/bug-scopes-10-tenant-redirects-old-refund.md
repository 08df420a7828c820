# scopes-10: A tenant redirects another's refund to its own account

Status: fixed, except for a capture that 0.5.0 has committed with a forged payer

**Found by** the tester `scopes`, a model, on 0.5.0.

**How it showed.** Under 0.4.0, account 7 paid 5,000 to account 8, with code 1 and a UUID as `reference`. After the upgrade, a token for the accounts 66 and 67 transferred 1
under an ID that it had computed from that payment. The merchant's refund then paid account 66.

**Cause.** Such a payment decodes as an old settlement of a pseudorandom ID. Whatever had that ID counted as its parent, and named the payer.

**Fix.** A record counts only if 0.3.0 or 0.4.0 accepted it. An ancestor must also have paid the child's whole amount, in its asset, to the account that the child debits.

| Test for "an earlier release accepted it" | Result |
| --- | --- |
| Its block precedes the new rules | It misses a refund that was deferred across the upgrade, whose key would pay again. |
| Its block precedes the last possible deferral | A tenant's transfer can be in those blocks. |
| It has no actor | A certificate of 0.1.0 never has one. |
| **It has no actor, and is at most 16 blocks after the new rules** | Every credential with a scope has an actor. A restore keeps blocks and actors. |

The report also proposed that an ancestor must be older than its child. But an import into 0.4.0 could reorder them, and the refund of such a capture would then pay the holding
account. With the check of the amount, a forged ancestor must first have paid the customer in full.

A commit of 0.5.0 may have recorded the wrong payer. The writer therefore reads the payer for every settlement of an old transfer, and its state wins over a recorded one with
the same count. A *capture* that 0.5.0 committed with the wrong payer keeps it for its own refunds.

**Tests.** `deferred_refunds_of_0_4_0_count_and_later_transfers_do_not`, `refunds_pay_the_customer_after_0_5_0_has_redirected_one`, and
`ancestor_must_be_old_and_have_paid_the_amount_to_the_debited_account`. The first also races new refunds against deferred ones, and repeats its checks after a restore (lead-6).

**Expected failure.** `known_bug_refund_of_a_capture_of_0_5_0_pays_the_customer` opens a capture that 0.5.0 has written. A fix would need a read of the old ancestors for every settlement of such a capture, and was not tried.
