# Refunds and captures in the client

Releases 0.3.0 and 0.4.0 used this design. [Native settlements](settlement-identity.md) replaced it, and the client still reads its records.

## Problem

The recipes settled holds and orders with plain transfers. Nothing related those to their payment, so 4,000 could leave a hold of
2,000, and a refused hold could be released with other customers' money. One fixed ID per refund allowed no partial refund, and no
attempt after a refusal.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| Where is the bound enforced? | In the client, by a compare-and-swap on derived IDs. It works for all stored payments. | State per payment in the executor: a new rules version, and old history read inside a block. |
| How is the ID derived? | A Feistel permutation of the payment's ID, keyed by the index. | A hash: the refund of a capture must find the hold, and `reference` has no room for its ID. Addition or XOR: settlements of settlements collide, and an old time-ordered ID needs the archive. |
| Which leg does a row settle? | A bit mask in `code`. | Matching accounts: two legs can have one payee. |
| What is read? | Every index, until four or more in a row are unused. The caller submits the first unused one. | Stopping at the first unused index: a replay of only the committed rows after a restore leaves gaps. Longer gaps still hide rows, so `backup replay` is the supported way. |
| What does the limit count? | Commits only, and never the settlement of a whole remainder. | All indices: refusals, or 1,000 small captures, would strand a hold. The price is that refusals lengthen the read without a bound. |
| What does `"amount": null` mean? | It is invalid. | The remainder: JavaScript encodes NaN as `null`. |

## Cost

Three two-core VMs, and a gateway beside `wrk` on a four-core VM. Single closed-loop runs of 15 s.

| Connections | Payments per second; p50; p99 | First refunds per second; p50; p99 | Gateway CPU per payment; per refund |
| --- | --- | --- | --- |
| 100 | 495; 199 ms; 208 ms | 492; 199 ms; 286 ms | |
| 100, a later build | 491; 199 ms; 303 ms | 498; 199 ms; 207 ms | |
| 2,400, that build | 11,800; 197 ms; 257 ms | 10,800; 203 ms; 415 ms | 75 us; 96 us |
| 5,000 | 24,200; 197 ms; 310 ms | 15,100; 323 ms; 533 ms | 68 us; 102 us |

The last row also had 294 and 4,823 read errors, probably from the limit of 2,500 connections that have not authenticated yet.

## Planted bugs

| Bug | Passing cases of the property test before it fails |
| --- | --- |
| Submit after the highest index that was read | 2 |
| A cancelled index is the key's outcome | 10 |
| Ignore the mask in `code` | 1 |

The test first required that a rejected key never has a stored outcome. With stale reads, it can have a stored refusal. It never has a commit.
