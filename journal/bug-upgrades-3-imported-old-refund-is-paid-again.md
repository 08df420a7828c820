# upgrades-3: An old refund that 0.5.0 has imported is paid again after the upgrade

Status: fixed, except beyond 1,024 settlements of one payment that a credential with ranges has imported

**Found by** the tester `upgrades`, a model, as a regression of the fix of scopes-10 and scopes-11. **Promises:** S1, S3, S4.

**How it showed.** 0.5.0 restored a backup of 0.4.0, and the operator imported a lost refund from an export. 0.5.0 counted it. After the upgrade, the remainder grew back, and the refund's key paid again.

**Cause.** Only a record without an actor counted as an old settlement, and an imported one has the importer's.

**Fix.** A record at a settlement's ID also counts if its block precedes rules 6, and its actor is in `global`.
The record must still debit a payee of its parent. Parents and ancestors must still be of an earlier release, so no payer changes.

The first fix also required a credential without ranges, because an import with ranges cannot be told from a tenant's forgery. The developer `remain`, a model, dropped that condition:
a record lowers only the remainders of legs whose payees it debits, and a credential that stored it could empty those accounts anyway. 0.5.0 counted it too.

Two further changes keep such a forgery harmless:

- It could carry the hash of "refund the remainder" and a guessed key, and so answer the refund of all legs as a repeat. A repeat of that request now needs a record that took every remainder, and otherwise gets `id_conflict`.
- Every restored block used to count as a block of 0.5.0. Restore points now [have the first block of rules 6](bug-rules-9-removed-limit-keeps-usage.md), so a transfer to 0.6.0 does not begin to count after a restore, unless the point predates the upgrade.

That argument missed the scan itself, which caused [respell-1](bug-respell-1-forged-records-block-old-refund.md) and [respell-2](bug-respell-2-foreign-record-listed-as-settlement.md).

**Still open.** The fix of respell-1 counts an import with ranges only at the 1,024 indices after the payment's last other record. A longer one cannot be told from a payee's forgery.
`known_bug_every_refund_that_a_credential_with_ranges_imported_counts` shows it, and the changelog has an upgrade step.

**Cost.** One read of the current configuration for each lookup round that finds a later record at a settlement's ID. A payee's forgery in 0.5.0 can occupy a key of its payment, as its own refund could.

**Tests.** `settlement_that_a_global_credential_imported_into_0_5_0_counts` and `transfer_that_leaves_a_remainder_is_not_replayed_as_its_refund`. The import with ranges was not run on processes.
