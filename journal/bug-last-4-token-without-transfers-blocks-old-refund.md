# last-4: A token that can move no money blocks the refunds of an old payment

Status: fixed

**Found by** the tester `last` of 0.6.0, a model, in the fix of [copies-1](bug-copies-1-cancelled-refusals-hide-an-old-refund.md). `069100bb` has it too.

**How it showed.** Under 0.5.0, a token without ranges that may only cancel stored the 30,000 records of [respell-1](bug-respell-1-forged-records-block-old-refund.md). After the upgrade, the refund got 503 after 30 s.

**Cause.** The scan had no bound for a credential without ranges, because it "can debit every account". That needs the action `transfer`.

**Fix.** The bound also applies without that action. Within it, every record now extends the scan, as in 0.5.0. The tester had seen, in random cases, that a tenant's holds or transfers before an imported refund hid that refund.

**Cost.** Any tenant's records in 0.5.0 can lengthen one payment's scan: to 46 rounds of lookups with the tester's pattern, and to 64 in a reviewer's model of the worst one.

**Tests.** `cancels_of_a_credential_without_transfers_extend_a_scan_by_a_bounded_range` fails without the fix. `imported_refund_counts_after_the_transfers_of_another_tenant` was not run without it.
