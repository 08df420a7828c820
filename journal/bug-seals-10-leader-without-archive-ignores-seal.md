# seals-10 and listed-6: A leader without the archive hides its cluster from a restore, and ignores the seal

Status: fixed. Found by the tester `seals`, a model. listed-6 came from reading the code.

**How it showed.** The leader lost the archive's mount. A restore saw no new head and sealed the ledger, and both ledgers spent the same 100 units, while the followers kept uploading tails.
A leader whose node file lacks `archive` had the same effect.

**Cause.** Only the leader read and wrote heads, and it kept leading after failures. The restore watched nothing else.

**Fix.** Every other node [probes](heads-and-seals.md) the newest head and reports a seal, whose end the leader commits. A leader that cannot use the archive hands over to a voter that has just
reached it. The restore also fails if a new tail appears.

**Cost.** Each follower sends three requests every 5 s, and every second while no head is recorded.

**Tests.** `leader_hands_over_to_the_only_voter_that_reaches_the_archive`, `leader_whose_attempts_hang_hands_over`, `seal_that_any_node_reads_ends_the_ledger` and `restore_fails_while_tails_appear_without_heads`.
