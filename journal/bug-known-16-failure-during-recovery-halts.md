# known-16: A failure while a sibling recovers halts all commits

Status: partly fixed

**Found in** [followers.md](followers.md). **Promise:** F1, F6.

**How it shows.** A node fails while another replica of its shards still recovers: commits stop until that replica has caught up.

**Cause.** There were two waits.

1. A replica more than 128 blocks behind dropped new entries, even when it could vote and a majority needed it.
2. A restarted replica does not vote until it has every block that was cut before its start (`Membership::can_vote`).

**Fix of the first.** A replica that a majority needs, or whose sibling is silent, logs entries and effects up to 1,024 blocks ahead (`Context::is_distant`). That bound limits the log that it cannot recycle.
`commits_continue_when_the_sibling_of_a_node_200_blocks_behind_fails` has a commit gap of 3,953 ms without the fix, and 471 ms with it.

**Why the second remains.** Let C restart, B fail, and A survive.

- C cannot tell whether its disk is complete, so it must be treated as empty. A block that A and B stored during C's absence, or that A and C stored before, may now have one reachable copy.
- A report means that the replica has every block up to the reported one, or that a majority has those that it skips. The watermark, the end of a move and the promise to survive a lost disk rest on that.
- A paused follower may skip its gap, because it never voted for those blocks, so two others have them. C may have voted for blocks in its gap, and cannot know which.
- If C voted, the ledger would confirm payments whose balances and duplicate checks depend on blocks that only A may have. The loss of A's disk, one failure after C counted as recovered,
  would leave those confirmed payments without their history.

So a vote needs at least those blocks on C's disk, and the wait for their transfer has no safe fix. Today C also applies them first. Voting once they are only logged
would be safe, and was not tried: the wait would still grow with the downtime.

**Script.** be566a7 halted for 14.6 s. One run with the fix had a gap of 0.3 s, but shows nothing: node 3 had almost caught up when the script killed node 2.

**Tests.** The expected failure `known_bug_failure_during_a_recovery_does_not_halt_commits` is a simulation, because on real processes the catch-up sometimes ends before the failure.
There, `test_commits_resume_after_a_failure_during_a_recovery` requires that commits resume.
