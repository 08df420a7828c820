# files-6: A failed `lchown` fails a write to a directory archive

Status: fixed

**Found by** the `attacker-storage` tester, a model acting as a tester, from reading. No release has it: the fix of [backup-7](bug-backup-7-verify-as-root-blocks-repairs.md) caused it.

**How it showed.** In the test below, root without `CAP_CHOWN` could not write below an `ID/` directory of another user. Nodes that run like that would archive nothing.

**Cause.** Root gives each new entry the owner of its directory, and any error of that step failed the write.

**Fix.** If the change of owner is not permitted or not supported, the entry keeps its owner, as in 0.3.0. Other errors still fail the write.

**Test.** `root_without_cap_chown_writes_in_a_directory_of_another_user` (`archive`), which fails without the fix. It can fail only as root.

**Cost.** None against 0.3.0. A command of such a root still creates entries that nodes of another user cannot access.
