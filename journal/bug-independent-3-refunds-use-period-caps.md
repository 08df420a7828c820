# independent-3: Refunds use daily and monthly caps

Status: not reached

**Found by** a model, in the [independent check](independent-check.md) of 0.5.0.

**How it showed.** An account with `credit_cap_per_day` 30 paid 100. A refund of 20 raised its `credited_this_day` and the payee's `debited_this_day` to 20.
The refund of the remainder was refused as `period_cap_exceeded`. A refund should neither use nor restore these limits.

**Cause.** A refund reaches the executor as a plain transfer.

**Possible fix, not tried.** A refund becomes an operation of its own, which the executor exempts.

**Test.** `known_bug_refund_uses_period_caps`.
