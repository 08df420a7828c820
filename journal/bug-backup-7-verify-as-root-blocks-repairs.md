# backup-7: `backup verify` as root blocks the repair that it requests

Status: fixed

**Found by** the `backup` tester, a model acting as a tester.

**How it showed.** Root's `backup verify` created `ID/repairs/` with the mode 750. The nodes, which ran as another user, could then neither repair nor audit. Their error named a history object.

**Cause.** New files and directories belonged to the caller.

**Fix.** In the directory backend, so for every command: an entry that root creates inside the archive gets the owner and the group of its directory.
The archive's own directory does not, because the owner of its parent need not be allowed to read payments. A failed listing now names the directory.

**Test.** `new_entries_have_the_owner_of_the_archive` (`archive`), which failed with the fix disabled. It can fail only as root.

**Script.** It shows the bug on be566a7, and passes now; one run each.

**Cost.** If the nodes run as root in a directory of another user, that user now owns the new objects.
