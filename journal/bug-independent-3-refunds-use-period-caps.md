# independent-3: Refunds use daily and monthly caps

Status: fixed

**Found by** a model, in the [independent check](independent-check.md) of 0.5.0.

**How it showed.** An account with `credit_cap_per_day` 30 paid 100. A refund of 20 raised its `credited_this_day` and the payee's `debited_this_day` to 20.
The refund of the remainder was refused as `period_cap_exceeded`. A refund should neither use nor restore these limits.

**Cause.** A refund reached the executor as a plain transfer.

**Fix.** A refund is an operation of its own. Its demands have the kind `Refund`, which [draws on no period limit](held-amounts.md). That made the period cap a limit apart from the cap per block.

**Test.** `refund_neither_uses_nor_restores_period_limits`.
