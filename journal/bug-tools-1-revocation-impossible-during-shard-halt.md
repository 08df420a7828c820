# tools-1: While a shard has no majority, nothing can be revoked

Status: fixed

**Found by** the tester `tools`, a model acting as a tester, from a suspicion of earlier testers.

**How it showed.** With two nodes of a shard down and a sequencer quorum, `token revoke`, `certificate revoke` and `token list` timed out. The leaked token minted once the nodes were back.

**Cause.** Those commands first read the current configuration, and a node refused the barrier for that unless cuts reached it. That was needed, because only a cut
showed how recent a node's configuration was.

**Fix.** Under rules version 4, a barrier's answer has the configuration's version, and the node replies once it has that version. So a barrier needs only contact with the leader.

**Test.** `token_is_revoked_while_a_lost_shard_halts_the_ledger_and_its_waiting_payment_is_dropped`, which fails on 0.3.0.

**Scripts.** The tester's script fails on 0.3.0, and passes now.

**Cost.** One new peer message. A gateway's `/readyz` stays 200 in such a halt, because it can verify tokens.
