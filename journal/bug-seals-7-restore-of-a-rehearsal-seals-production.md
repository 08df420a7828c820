# seals-7: Restoring the backup of a rehearsal ends the production ledger

Status: fixed. Found by the tester `seals`, a model.

**How it showed.** A rehearsal and the restored production ledger shared an archive. A drill restored the rehearsal's backup while production was stopped.
It exited with 0, and production was `Ended` at its next start.

**Cause.** A restore seals every lineage that origins connect to the restored one. A rehearsal has an origin too, although it replaces nothing.

**Fix.** A head with `rehearsed_lineage` has no parent. A restore also names each other ledger that it ends and whose outcomes it lacks, and then needs
`--accept-loss-after` even if the restored ledger is sealed. That covers two real restores of one backup, and trial copies of releases that recorded no rehearsal.

**Tests.** `rehearsal_and_production_in_one_archive_never_seal_each_other` and `restore_of_a_sealed_ledger_needs_consent_to_end_another_one`.
