# Replaying saved outcomes after a restore

Release 0.5.0 deleted this mechanism. [Tails](tails.md) replace it.

## Problem

The manual told callers to resend everything. For 200 customers who had each deposited, paid and been refunded, that refused 198
payments for good and committed all 200 refunds. An ID has one outcome, so a wrong order cannot be corrected.

## Options

| Option | Result |
| --- | --- |
| Submit each saved block as one batch | A batch can span blocks, and grants rotate with the block number. A payment that spent a credit of its own block may be refused. |
| An operation that states its outcome | Exact, but it needs new rules, and lets an administrator bypass every limit. |
| Append the rows to the backup before the restore | Exact, with the original blocks. But a restore must then wait for every consumer's files, and write to the archive. |
| **Plan steps against a model, and submit ordinary operations** | Chosen. The ledger still checks each one. |

A step holds payments whose debits, credits and caps all fit the state before it. No order or split can then change an outcome.

## Payments that fund each other

Greedy steps can deadlock. Account A has 10, and a block committed A to B, B to A and A to C, each of 10: taking the last one first
blocks the others. A credit above a ceiling that commits with an offsetting debit has no serial order at all.
Such a block gets a *suspension* of the floors and ceilings concerned, after a check that its final balances are within them.
The old limits are first stored in the ledger, by an update that changes nothing, so that a killed run leaves no account unbounded for good.

## Refusals

A refused ID must stay refused, or a caller's retry would pay. The planner submits the original operation at a step at which the model predicts
the same reason and account, and delays the credits that would prevent that. A refusal for a cap that other payments had used has no such step.
Cancelling its ID changes the reason, so the operator must ask for it.

The first version submitted all predicted refusals in one step, and one committed in a test: two credits that each exceed a ceiling commit
together if each one's debit offsets the other. Those now get separate steps.

## Measurements

One node on a busy 32-core machine, in the development profile; 10 s at 100,000 payments/s on 20,000 accounts; 12 shards restored into 5. One run each.
All balances and limits were then equal to the origin's.

| Workload | Operations | Refusals | Of which cancelled | Suspensions | Wall time | CPU time | Memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 1,000,660 | 10,271 | 0 | 0 | 32 s | 11 s | 464 MiB |
| `contended` | 1,003,187 | 38,850 | 12,530 | 0 | 57 s | 15 s | 644 MiB |

## Rows that lack legs

A CSV row is one leg, so a filter or an interruption can shorten a payment unnoticed, and its replay would use up the ID. A column `leg_count` in every export
would be exact, but changes the input of every CSV consumer. Instead only a filtered export gets a column, and a file's last transfer needs `--to-block`.

## Refused settlements

A cancel stores no key, so a caller's retry of a refused settlement could commit under the next index.

| Option | Verdict |
| --- | --- |
| The same ID, code and reference, with legs that must fail | History and the reply would show an amount or an asset that nobody sent. |
| The key under a second derived ID | A permanent addition to the encoding, and a further lookup in every client. |
| The unchanged transfer, while its account's debit cap is 0 | Chosen. It is a second kind of suspension, so an interrupted run ends it too. |
