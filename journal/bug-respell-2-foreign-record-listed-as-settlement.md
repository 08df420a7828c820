# respell-2: Any tenant's hold or cancel in 0.5.0 is listed as a settlement of another's old payment

Status: fixed

**Found by** the tester `respell`, a model, as a regression of `cf65c56d` ([upgrades-3](bug-upgrades-3-imported-old-refund-is-paid-again.md)). **Promises:** S7, S17.

**How it showed.** Under 0.5.0, a token placed a hold and cancelled an ID, both under settlement IDs of another's payment from 0.4.0. After the upgrade, that payment's list had both. Its remainder was right.

**Cause.** The chain ignored only a *transfer* that debits no payee, and kept every other body.

**Fix.** A record with an actor must be a transfer that debits a payee. See [respell-1](bug-respell-1-forged-records-block-old-refund.md), also for the cost.

**Test.** `imported_record_is_listed_only_if_it_is_a_transfer` failed without the fix.
