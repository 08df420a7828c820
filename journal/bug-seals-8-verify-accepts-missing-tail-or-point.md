# seals-8: `backup verify` passes although a missing tail or point lowers the block

Status: fixed

**Found by** the tester `seals`, a model, on 0.5.0.

**How it showed.** Without one tail, or without a sealed ledger's newest points, the command named a block below confirmed payments, and exited with 0.

**Cause.** It took its target from the objects that were left.

**Fix.** The leader writes each restorable block to `backup/reported-blocks/` before `status` shows it. The command fails below that block, below the newest head's audited block,
which archives of 0.5.0 have too, and below the block of the cluster that it is connected to. It also reports a gap that later tails follow, if a second listing confirms it.
The head and the gap alone were not enough, because they miss the loss of the newest tails.

**Cost.** One small write and two reads per second. The command also fails while history catches up after an outage of over 30 s.

**What remains.** A consistent older copy equals the archive of that time, so only the running cluster or `--to-block` can show that it is outdated.

**Tests.** `verification_reports_a_missing_tail_that_later_ones_follow`, `verification_fails_without_the_last_tail_once_a_leader_has_reported_its_block` and `verification_fails_below_the_audited_block_of_the_newest_head`.
