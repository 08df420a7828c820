# replication-2: A voter's restart halts the ledger indefinitely while another voter's disk is full

Status: not reached

**Found by** the tester `replication`, a model acting as a tester. **Promise:** F11.

**How it shows.** A voter restarts while another voter's disk is full: the ledger halts until that disk has space.

**Suspected cause,** from reading the code. The restarted voter needs a Raft commit, or a recovery, to vote again. Node 3 acknowledges no entry, so nothing commits.
But it still answers heartbeats and vote requests, which do not wait for its disk:

1. `Links::record_message` (`crates/sequencer/src/consensus/links.rs`) counts `MsgHeartbeatResponse` as a response, so
   `has_quorum` stays true and the leader never steps down. If the leader was the one restarted, node 3's vote elects the other node.
2. `RaftMember::poll_leader_timers` (`consensus/mod.rs`) then renews `last_leader_contact` at every poll. The transfer
   of a slow leader finds no successor.
3. So `Sequencer::is_active` stays true, and `plan_recovery` (`recovery/plan.rs`) returns at its first check.
   `poll_recovery` (`sequencer/outage.rs`) returns before `accept_loss_declarations`, so `declare-lost` waits for a commit.

The promise "from memory" that [voter-recovery.md](voter-recovery.md) added for a voter with a full disk is never reached.

**Test.** [`test_voter_restarts_beside_a_voter_with_a_full_disk`](../tests/known_bugs/test_sequencer.py), an expected failure.
