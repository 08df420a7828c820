# files-5: A transient `EIO` lets `archive declare-lost --ids` overwrite a complete ID list

Status: fixed

**Found by** the `attacker-storage` tester, a model acting as a tester, from reading. No release has it: the fix of [backup-14](bug-backup-14-unreadable-archive-object-is-never-repaired.md) caused it.

**How it showed.** Only in the test below, not with separate processes. The command replaced a replica's list with the operator's, so an ID that the operator's file omits could be paid again.

**Cause.** `EIO` made an ID list count as corrupt, and a corrupt list counts as missing. Unlike a repair of a history object, its replacement need not have the same content.

**Fix.** A failed read of an ID list is an outage, for the command and for the nodes. Only a list that was read, and fails its checksum, is corrupt.

**Test.** `declaration_does_not_overwrite_an_id_list_whose_read_fails` (`storage`), which fails without the fix.

**Cost.** None against 0.3.0. A list with a permanently unreadable sector is not written again until an operator removes it; the error names it.
