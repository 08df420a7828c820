# Held amounts, refunds and daily counts at the owner

## Problem

[Period caps](period-limits.md) merged as one cap with the cap per block, because every delta reduced both equally. Three rules end that:
a refund is exempt from period limits but not from the cap per block, a hold takes from the floor but frees no ceiling, and a count is no amount.
A release must also restore a period's amount only if that amount has counted its hold. An owner's work for a hot account must still be O(shards).

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| How do the rules differ? | A demand has one of five kinds, and a side has four limits. A group header states the kind, so a plain payment's bytes do not change. | Separate passes, as for sweeps: they add rounds to every block with a hold or a refund. |
| How does a count merge? | A demand of several deltas, a renewal and a release state their number. The owner divides a count like any other limit. | Sending counts only for accounts with a limit: the requester does not know those. |
| What does the record store? | The posted balance. `held` has its own array and a flag, so only accounts with held funds leave the plain path. | The available amount: every hold would change a balance, and every sum for the supply would need both fields. |
| Which releases restore an amount? | The owner answers a `Void` demand ([at first also a `Capture`](wallet-execution-cost.md)) with the times from which its amounts count. The requester compares each hold's time, and sends one sum. | Sending each hold's time: that is one record per shard and block of placement. Comparing dates: a hold from before the cap was added would restore what it never used. Limiting the restored amount to the day's holds: it is inexact, and a restore cannot sum it in any order. |
| Where are those times? | They follow from the date and the offset. Only an update that adds a debit cap or changes the offset stores one. | 16 bytes for every wallet. |
| When can freed funds be used? | In the next block. So a settlement reserves nothing, and cannot fail for a limit. | Within the block: the owner learns the amounts only after its first grants, whose refusals are final. |
| How do effects carry `held`? | As one more column of differences beside the period usage, so before-images, rewinds and checksums needed no new path. | A section of its own. |
| How does a restore treat a release? | As a negative amount, taken through the account's later updates like a payment. It keeps each account's date and start times from before the second pass. | Replaying in block order. |

The rejected options were not built. The times of blocks had been allowed to be equal, which cannot order a hold and an update. They now rise strictly.
The record had no spare flag, so the flag of the reference went to `held`: an absent reference is 0 in its array.

## Cost

Instructions per payment of `peak`, counted with callgrind as in [period-limits](period-limits.md#cost), without the benchmark's generator:

| Version | Instructions |
| --- | --- |
| Period caps only | 1,229 |
| With kinds, counts and held amounts | 1,280 |
| Counting in the loop that sums, and with the settlement round | 1,277 |

That is 3.9% more. Of the 48, decoding takes 17, reserving 14 and counting about 9. Forcing the inlining of the owner's loop gained nothing.
`contended` rose from 3,324 to 3,521, including the generator's share. With a daily debit cap on every wallet, `peak` rose from 1,923 to 2,209, and takes 2,335 with a count and a ceiling too.

Bytes per account, from `execution_benchmark --shards 30 --threads 3 --blocks 10` with 40M accounts, including before-images:

| Limits of every wallet | Bytes |
| --- | --- |
| None | 40 |
| Daily debit cap | 73 |
| With a daily debit count and a ceiling | 81 |
| With a daily credit cap too | 99 |

A ceiling took 40 bytes when it shared a record with the caps per block and the reference. Held funds and a credit count add 8 each, so a wallet with all four daily
limits, a ceiling and holds takes about 115. The path of accounts with period limits is not optimized: a change of counters has 88 bytes, and is sorted by value.

## Verification

The executor's reference model divides counts as the owner does, and the random ledgers compare every outcome, read and restore with it. A second model follows random holds and
settlements. It remembers the IDs of the holds that each amount has counted, and compares no times. It fails if every release restores its amount.
`audit` compares the sum of `held` with that of the open holds' remainders, which other shards store.

## What went wrong

The reference model treated an account that is created and updated in one block as created with the final limits. It differed in a start time after 346 random ledgers.
