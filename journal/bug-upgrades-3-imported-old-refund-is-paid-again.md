# upgrades-3: An old refund that 0.5.0 has imported is paid again after the upgrade

Status: fixed for imports by a credential of `global` without ranges

**Found by** the tester `upgrades`, a model, as a regression of the fix of scopes-10 and scopes-11. **Promises:** S1, S3, S4.

**How it showed.** 0.5.0 restored a backup of 0.4.0, and the operator imported a lost refund from an export. 0.5.0 counted it. After the upgrade, the remainder grew back, and the refund's key paid again.

**Cause.** Only a record without an actor counted as an old settlement, and an imported one has the importer's.

**Fix.** A record at a settlement's ID also counts if its block precedes rules 6, and its actor is in `global` and has no ranges. Such a credential can debit any payee, so it gains nothing from a forgery.
The record must still debit a payee of its parent. Parents and ancestors must still be of an earlier release, so no payer changes.

**What remains.** A record that a credential with ranges imported cannot be told from a tenant's forgery, and does not count. Its key pays again.
A backup does not record when its rules changed, so after a restore, what an unscoped credential imported into 0.6.0 counts too. That only lowers a remainder by money that the payee has paid.

**Cost.** One read of the current configuration for each lookup round that finds a later record at a settlement's ID.

**Test.** `settlement_that_an_unscoped_credential_imported_into_0_5_0_counts`.
