# leads-1: A lagging follower's vote finishes a move early, and one lost disk then loses confirmed blocks

Status: fixed

**Found by** the `leads` tester, a model acting as a tester. **Promises:** B2, F2, F12.

**How it showed.** A replica was paused for 10 s, and the destination of a move crashed at the switch. The source deleted the shard 2 s after the paused replica
resumed, 50 blocks behind. When the third replica then lost its disk, confirmed blocks were gone, and the ledger never committed again.

**Cause.** A move finishes once the watermark passes its switch, which presumes that a report covers all earlier blocks. A needed follower reported the blocks that it
had logged above the watermark, and skipped its gap below it. That is harmless while the placement stays, because a majority of that placement has the gap.
After a switch, one of that majority is the replica that leaves.

**Fix.** While the shard has a leaving replica, a report has no gap (`OpenShard::get_reported_block`). The switch raises the epoch, and a report takes its epoch
from the configuration that names the leaving replica. So every report that can finish the move is gapless. `node add`, `node remove`, re-replication and the moves
back all finish by this one rule.

The other readers of reports and of the watermark, checked by reading:

| Reader | Why a skipped gap is harmless |
| --- | --- |
| Log recycling, checkpoints | A node drops only what its own checkpoint covers, and a checkpoint needs its own ledger at that block. |
| Local deletion | It needs an archive object that two replicas compared with their own history. |
| The switch | It uses the joining replica's report, and deletes nothing. |
| Dropping cuts and messages | Blocks at or below the watermark are copied from effects, which a majority has block by block. |
| A restarted replica's vote | It needs its ledger, not only its log, at the last cut. |

**Tests.** The simulator reads the disks whenever a move ends, in every run, and requires that a majority of the new placement has every block (`cluster/moves.rs`).
`follower_with_a_gap_does_not_finish_a_move` provokes the case. `report_that_skips_a_gap_fails_the_deletion_check` runs it with the old rule planted, and sees the early deletion.

**Script.** On be566a7, node 6 deleted the shard after 2.1 s, with node 7 at block 35 of 83.

**Cost.** If a shard needs a lagging follower between a switch and the end of its move, commits wait until that follower has filled its gap.

**Failed attempt.** The first fix made every report gapless, and let a needed follower fetch at any distance from its ledger. It was safe, but
`commits_continue_when_the_sibling_of_a_distant_node_fails` then had a commit gap of 1,707 ms instead of at most 600, which breaks promise F6 without any move.

**What remains.** A node of 0.3.0 still skips its gap, so the fix is complete only once every node is upgraded.

**In 0.5.0.** A follower has [no vote](committed-digests.md). The simulator's check of moves counted unsynced writes as stored, and now reverts them. It catches the planted bug `ReportPrecedesFsync`.
