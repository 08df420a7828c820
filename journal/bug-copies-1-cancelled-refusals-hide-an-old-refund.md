# copies-1: Four cancelled refusals hide an imported old refund, which pays again

Status: fixed

**Found by** the tester `copies` of 0.6.0, a model, in the fix of [respell-1](bug-respell-1-forged-records-block-old-refund.md). No release has it.

**How it showed.** 0.4.0 refused four refunds of a payment, and committed the fifth. After a restore into 0.5.0, the operator cancelled the four, and imported the fifth. After the upgrade, its key paid again.

**Cause.** The scan dropped every imported record but a payee's transfer, so the four indices looked unused, and ended it.

**Fix.** Extending the scan and being listed are separate. Every record of a `global` credential extends it, a tenant's [within 1,024 indices](bug-last-4-token-without-transfers-blocks-old-refund.md). Only a payee's transfer is listed or counted.

**Cost.** Any tenant's cancels in 0.5.0 can again lengthen a scan, but only within that bound.

**Test.** `imported_refund_counts_after_cancelled_refusals` fails without the fix.
