# files-3: `archive declare-lost` refuses history that is inherited from a backup of stopped nodes

Status: fixed

**Found by** the `files` tester, a model acting as a tester. 0.3.0 has it too.

**How it showed.** A ledger inherited the history of such a backup, and lost one of its objects. The declaration failed with "archive-marker is unavailable: it does not exist".

**Cause.** The command required the marker of the object's lineage, to recognize a wrong URL or a lost mount. That backup has no marker, and no inherited lineage needs one.

**Fix.** Without the marker, any object of that lineage proves the location. If all of them are lost, the nodes' ID lists do.

**Test.** `loss_is_declared_in_an_inherited_lineage_without_a_marker` (`cli`), which failed without the fix. It also requires that an empty directory is refused.

**Script.** It showed the bug before the fix, and passes now; one run each.

**Cost.** Without the marker, the command lists the lineage's objects twice.
