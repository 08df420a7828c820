# listed-4: A restore from a copy of the archive fences nothing

Status: fixed beside a cluster of 0.4.0 that uses the archive. The rest is open, and has no fix. Found by a model that read the code.

**How it shows.** Two ledgers spend the same money after a restore from a replicated bucket, with a false `--abandon-cluster`, or beside a cluster of 0.4.0.

**Fixed part.** A release before 0.5.0 writes no head, so the restore watched nothing. It now watches the restore points of such a lineage for 25 s, and fails if one appears.
That release reads no seal, so a cluster of it that is only stopped is fenced at its upgrade, and not before.

**Why the rest has no fix.** Take two runs that restore the same bytes of a copy. In the first, the original site is destroyed, and the restore must succeed, which is the copy's purpose.
In the second, the original site is only unreachable. The restore reads the same bytes and gets no answer in both, so it succeeds in both. The original shares no storage and no connection with it,
so it sees what it would see without any restore, and must go on. The same holds for the cluster of `--abandon-cluster`, and for two restores of two copies.

**Options considered.**

| Option | Why not |
| --- | --- |
| Heads name their archive's URL, and a restore also seals that one | A directory's path names other storage on another machine, and a lost site cannot be sealed. It would need a waiver, which is today's `--accept-loss-after`. |
| The restore contacts the old nodes | It has no certificate of their authority, and an unreachable node looks like a destroyed one. |
| A third party that both sites need | It is one more archive, with the same question once it is lost. |

**Tests.** `restore_fails_while_restore_points_appear_without_heads`, and the expected failure `known_bug_restore_from_a_copy_of_the_archive_ends_the_original`.
