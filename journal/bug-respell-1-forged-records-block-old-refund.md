# respell-1: Any tenant's transfers to 0.5.0 block the refunds of another's old payment

Status: fixed

**Found by** the tester `respell`, a model, as a regression of `cf65c56d` ([upgrades-3](bug-upgrades-3-imported-old-refund-is-paid-again.md)). **Promises:** S10, S17, B7.

**How it showed.** Under 0.5.0, a token made 30,000 transfers between its own accounts, under settlement IDs of another's payment from 0.4.0. After the upgrade, that payment's refund got 503 after 30 s.

**Cause.** The scan kept every record of a `global` credential, and only afterwards checked that it debits a payee. Each round reads as many IDs as the scan has records.
One record at the end of each range therefore cost N rounds and N²/2 lookups. The settlement list and the import's check use the same scan.

**Fix.** The scan reads the payment first, and `Scan::add_record` decides before a record extends it.

- At first, a record with an actor had to be a transfer that debits a payee. That hid honest imports, so [copies-1](bug-copies-1-cancelled-refusals-hide-an-old-refund.md) and [last-4](bug-last-4-token-without-transfers-blocks-old-refund.md) removed this rule.
- The payee of one leg can still forge such records. So those of a credential with ranges count only at the 1,024 indices after the last other record. The pattern above then ends after 46 rounds.

A credential of `global` with transfers and without ranges has no bound, as before: it is no tenant, and can debit every account.

| Option | Result |
| --- | --- |
| Only the first rule | The payee of a fee still blocks the other legs. |
| A record with ranges counts only within 4 indices of the previous one | Linear, but unbounded, and it misses an import after a gap that 0.5.0 accepted. |
| A fixed last index | It misses a single imported refund of a payment that has many old ones. |
| No record with ranges counts, as before `cf65c56d` | One imported refund pays again. |
| **1,024 indices after the last other record** | Only a longer import for one payment pays again. |

**Which is worse.** upgrades-3 pays twice in plain use, while this bug needs a malicious tenant and moves no money. So we did not restore the earlier condition.
What remains of upgrades-3 needs a restore, a credential with ranges, and about a thousand lost settlements of one payment, and its operator can know that. An unbounded scan is open to every payee, and has no remedy.

**Cost.** That remainder, and one more round trip for a settlement or list of an old payment, because the first range is no longer read beside the payment.

**Tests.** `transfers_of_another_tenant_*`, `transfers_of_one_payee_extend_a_scan_by_a_bounded_range` and `import_is_bounded_only_with_ranges_and_from_the_last_old_settlement` failed without the fix.

On processes, with 30,000 records, one run each on a busy machine:

| The forger | Before (release build) | After (debug build) |
| --- | --- | --- |
| Another tenant | 503 after 30 s | 201 after 0.2 s |
| The payee of the other leg | 503 after 30 s | 201 after 0.4 s |
