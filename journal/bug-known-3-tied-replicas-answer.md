# known-3: Two replicas that disagree while the third is down both answer

Status: partly fixed

**Found in** [followers.md](followers.md#what-remains), by a model. **Promises:** B10, F9.

**How it showed.** Two tied replicas answered for about 12 blocks. A restart let them answer again, and the third replica could continue either chain.
A writer only counted a mismatch of decisions.

**Cause.** A replica was suspended only `tie_timeout` after it had found the tie, and only in memory.

**Fix.** A replica that disagrees with a sibling is *disputed* at once, until a majority votes for its digest of that block or a later one (`node/src/disputes.rs`).

- It rejects its pending batches and queries, and takes no new ones. It compares every block.
- The dispute is written to the file `disputes` before any further output leaves the node.
- A move does not delete its files, and a snapshot must first [match its history](bug-operator-5-snapshot-keeps-diverged-history-pays-twice.md).
- A mismatch of decisions raises the alert. `status` shows `disputed`, and `audit` fails.
- A confirmation restarts the timeout of a tie. Without that, the correct replica waited 3 s after the third had confirmed it, and
  `undecided_tie_continues_on_one_chain_when_the_third_replica_returns` failed.

**Failed attempt.** Ignoring the later digests of an outvoted sibling also passed that test. But a follower then executed only one block, and if its one vote
did not stop the diverged node, none followed: `follower_breaks_a_tie_by_executing` failed.

**Tests.** `tied_replicas_answer_no_client_from_the_first_comparison_on` and `suspension_survives_a_restart`. Both fail without the fix.

**Cost.** A correct replica rejects requests from a differing digest until the third replica's arrives. Nothing changes without a divergence.

**What two replicas cannot decide.** Each has a chain that is consistent with the same cuts, and neither can tell which machine miscomputed. If the tied block is above the
watermark, the third replica executes it and decides. Otherwise its messages are gone, and the third can only copy one side.

**What remains.** Replies precede the comparison, so both replicas answer for up to four blocks after the fault. A diverged substitute sends those blocks' messages to a second row.
`known_bug_diverged_replica_answers_until_the_next_comparison` shows it. It takes a machine that computes wrongly without crashing.

A fix that is left to try: reply only when two replicas' decisions are equal, and let the watermark pass only compared blocks. The third replica could then always execute the
disputed block. It makes each reply wait for the second-fastest row, and conflicts with [a follower's votes](bug-known-4-follower-votes-unchecked.md).
