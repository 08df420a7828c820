# migration-7, listed-18: After an upgrade, a lagging replica beside a lost node halts the ledger

Status: fixed for a node that is declared lost; open for one that is only silent

**Found by** reading, and reproduced by the tester `migration`, a model. **Promises:** F1, F3, F10, F12.

**How it showed.** Node 2 of 0.4.0 lagged at the stop. Nodes 1 and 2 started with 0.5.0, and node 3 was declared lost. Nothing committed, and the replacement of node 3 never ended.

**Cause.** The last watermark of 0.4.0 has no digest, so a lagging replica [polls its siblings](bug-independent-1-copy-breaks-tie-after-upgrade.md) before it copies. The poll awaited a node that was declared lost.
Nodes did not learn of declarations, and the sequencer forgot one that had ended its recovery.

**Fix.** A recovery adds its declarations to the sequencer's state, the feed carries them, and the poll counts such a node like an empty one.

**What remains.** While the third replica is silent and not declared lost, the shard waits. This cannot be fixed safely. Take a lagging replica, and a source whose data is either correct, or that of a copy which diverged after the lagging replica's last block.
Both have valid hash chains from that block on, and the sequencer has kept neither the cuts nor a digest. Only the silent replica can tell them apart, and a wrong choice loses confirmed payments, as independent-1 did.
It affects only an upgrade from a release before 0.5.0, and a restore, until the watermark first rises. Starting the node or `node declare-lost` ends it.

**Tests.** `node_that_is_declared_lost_does_not_delay_a_copy_after_an_upgrade`, and `known_bug_lagging_replica_copies_beside_a_silent_sibling`.

**Cost.** After such a recovery, the lost node's replicas and vote move at once, as after a declaration to a leader.
