# digests-1: With five rows, a needed follower cannot advance the watermark

Status: fixed

**Found by** the tester `digests`, a model acting as a tester. **Promise:** F1, F6, F8.

**How it showed.** Two replicas of five were down, and a third followed. Commits paused for over 2 s, again and again. No release has it: the second fix of [known-3](bug-known-3-tied-replicas-answer.md) caused it.

**Cause.** With two executors, each replica reported only blocks that it had verified itself. A follower has no digest of the blocks that it has only logged.

**Fix.** A needed follower also reports the blocks on which it has seen two replicas agree.

**Rejected.** Exempting followers: three of five could then move the watermark past a block on which the two executors differ.

**Tests.** `needed_follower_votes_beside_two_executors_of_five_rows`. Without the fix, the watermark advances by 5 blocks in 8 s.

**Cost.** None.
