# capacity-7: One token's payment lookups delayed every balance read at its gateway

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** One token kept 16 lookups of 10,000 IDs open. Another token's balance reads had a median of 0.4 s, instead of 1 ms.

**Cause**, as read. The client had one queue and one window per node for all reads.

**Fix.** Lookups have their own queue and window, `TaskKind::Lookup`. The same load then gave a median of 14 ms on a loaded machine.

**Test.** `test_payment_lookups_do_not_delay_the_balance_reads_of_another_token`, which fails on 0.5.0.
