# files-2: `backup recreate --declare-lost` never succeeds for a ledger with inherited history

Status: fixed

**Found by** the `files` tester, a model acting as a tester. The fix of losses-5 caused it, so no release has it.

**How it showed.** A ledger with inherited history lost its directory archive. Each `backup recreate --declare-lost` failed with "its directory does not exist", and no block became restorable.

**Cause.** A write no longer creates `ID/`. Nodes report a loss only after they have written its ID list below the inherited lineage, and the command created that directory only for a reported loss.

**Fix.** A replica that finds an inherited object missing creates the directory of its lineage, between two checks of its own ledger's markers. Only the catalog knows all inherited lineages,
so the command could not do it. This also covers the loss of only that directory, with `archive declare-lost`.

**Test.** `lost_archive_with_inherited_history_is_recreated` (`cli`), which failed without the fix.

**Script.** It showed the bug before the fix, and passes now; one run each.

**Cost.** One more check of the markers per lost inherited object. If the mount is lost right after the first check, an empty directory can appear on the mount point; the second check keeps it empty.
