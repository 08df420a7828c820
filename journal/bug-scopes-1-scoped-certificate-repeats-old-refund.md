# scopes-1: A certificate with read ranges pays a refund of 0.4.0 again

Status: fixed

**Found by** the tester `scopes`, a model, on 0.5.0.

**How it showed.** Five merchants had each refunded their leg of one payment under 0.4.0. The fifth repeated its refund with a certificate that reads only its own account, and paid again.
Such certificates also got `id_conflict`, errors for lists, and unknown outcomes.

**Cause.** The client checked the old keys, and completed the lists, with lookups that the node had filtered. Four hidden settlements ended its search.

**Fix.** The ID check hands each new settlement of an old transfer to the node's own reader, which checks its key and sets its parent's state. The rest of the batch does not wait.
`ReadLegacySettlements` gives lists from the same reader, and the node filters them afterwards. The client's second submission is deleted, and a caller's `legacy` field is invalid.

**Cost.** One request and two responses in wire protocol 6. The client no longer reads each chain as well.

**Test.** `assert_scoped_certificates_keep_old_keys`, in `deferred_refunds_of_0_4_0_count_and_later_transfers_do_not`.
