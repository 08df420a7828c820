# heads-1: After a corrected clock jump, a leader change during an archive outage halts all payments

Status: fixed. Found by the tester `heads`, a model. No release had it.

**How it showed.** All clocks were 120 s ahead for 4 s. Then the archive failed, and the leader was restarted. The ledger stayed `AwaitingHead`. So did one with correct clocks, whose cuts had stopped for 14 s because a shard lacked its majority.

**Cause.** A new leader took the distance between the last cut's time and the clocks for the duration of a standstill.

**Fix and cost.** Those of [heads-6](bug-heads-6-long-blocks-hide-pause-from-new-leader.md). Pushes depend neither on wall clocks nor on cuts.

**Test.** `leader_change_in_an_archive_outage_halts_nothing_while_block_time_is_ahead`.
