# ballots-2: A copy of a diverged node's files stops the correct node

Status: fixed

**Found by** the tester `ballots`, a model. **Promise:** F9. No release has it: the fix of runner-2 caused it.

**How it showed.** An operator copied the log and shard files of a diverged node to a second one. The correct node exited, and advised emptying it, in three of three runs.

**Cause.** A logged vote did not name its node.

**Fix.** It does, and no other node continues it. Two nodes that each get their own files of another copy are still a majority from that copy, which the README's limits cover.

**Tests.** `recovered_vote_belongs_only_to_its_executor` fails without the fix. The tester's script passes, in one run.

**Cost.** One more byte per logged vote, for a node ID below 128.
