# leaders-3: A stopping leader hands its vote to a dead voter instead of a paused one

Status: fixed

**Found by** the tester `leaders`, a model. **Promise:** F11. No release has it: the fix of voters-2 caused it.

**How it showed.** One of three voters was down. The leader got SIGTERM while the third was paused for 0.55 s. If the dead voter had the lower ID, the ledger halted until it returned.

**Cause.** Without an answer to its probe, a stopping voter chose the last leader, and a leader chose the lowest ID.

**Fix.** It chooses the voter from which it last got a message. There is still exactly one recipient.

**Tests.** `leader_hands_its_vote_to_a_paused_voter_rather_than_a_failed_one` fails without the fix. The tester's script resumed in six of six restarts.

**Cost.** One map update per sequencer message. Not measured.
