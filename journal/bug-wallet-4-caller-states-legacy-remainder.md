# wallet-4: A caller can refund an old payment beyond its amount

Status: fixed

**Found by** reading the code of 0.5.0 before its release.

**How it showed.** A ledger of 0.4.0 had a payment of 30 and its refund of 10. A Rust caller submitted a refund of 30 whose `legacy` field stated a remainder of 30, and it committed.
The field also named the payer, so a refund could pay any account. While every caller could make plain transfers, that gave no new right. With account ranges it does.

**Cause.** The old settlements are in other shards than their payment. The client read them, and the writer trusted its result.

| Option | Result |
| --- | --- |
| Accept the field only from unrestricted credentials | The bound still rests on a caller. |
| The writer asks its peers | A second, sans-I/O copy of the chain's reader, with its own routing and retries |
| Read, compare, and reject a difference | It tells a caller whether a guess about another's payment is right. |
| **Read, and replace** | The existing reader runs in a client with the node's certificate. |

**Fix.** A node admits a batch with a `legacy` field, and hands it to its driver as a `LegacyRead`. The batch enters the ID check with the states that the driver has read.
The caller's value only says that it has checked the old keys. A caller that skips this check gains nothing over using a new key.

**Test.** `legacy_state_of_a_caller_changes_neither_the_remainder_nor_the_payer`.
