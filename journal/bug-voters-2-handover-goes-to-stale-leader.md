# voters-2: Without a current leader, a SIGTERM hands the vote to the stopping node itself, or to the node that is down

Status: fixed

**Found by** the tester `voters`, a model acting as a tester. **Promise:** F11.

**How it showed.** One of three voters was down. A second restarted cleanly while there was no leader, as after its disk had filled, and the ledger stayed halted. be566a7 has it too.

**Cause.** The attestation went to the last leader, however long ago that had led.

**Fix.** A stopping voter probes the others, and hands over to the first that still is a member (`sequencer/src/handover.rs`). Without an answer within 500 ms, it takes [the one that it heard last](bug-leaders-3-vote-goes-to-dead-voter.md). There is still exactly one recipient.

**Tests.** `voter_with_a_full_disk_restarts_while_another_is_down` and `voter_restarts_before_a_failed_leader_is_replaced`. The script passes with its three variants.

**Cost.** A clean stop takes one more round trip, or 500 ms if no other voter answers.

**Without the fix.** Both tests stay halted if the attestation goes to the last leader.
