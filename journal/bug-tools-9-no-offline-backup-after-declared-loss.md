# tools-9: After `archive declare-lost`, stopped nodes never give a backup

Status: fixed

**Found by** the `tools` tester, a model acting as a tester.

**How it showed.** After one locally deleted object was lost and declared, `backup create --data-directory` failed with "is missing", although the online backup worked.

**Cause.** That backup copies all history under a new ID, and knew no declarations.

**Fix.** Where a block is unreadable and declared lost, the copy gets its own declaration and ID list, one per catalog entry. The list also has the entry's dense ranges, because an operator's list
may omit IDs that only those keep in use. The catalog names the lineage, so inherited losses take the same path. An undeclared loss still fails the command, and so does
a declared one if a shard gives no checkpoint at the backup's block, because no restore could pass it.

**Test.** `backup_of_stopped_nodes_keeps_a_declared_loss_and_its_ids` (`cli`), which failed without the fix. It restores after the original lineage is deleted, and requires that a lost ID is not paid.
No test has an inherited loss, or a shard without that checkpoint.

**Script.** It shows the bug on be566a7, and passes now; one run each.

**Cost.** As for every backup with a declared loss, the restore needs the same archive and shard count. An object's hash covers its name, so a lost one cannot be put back under the new ID.
