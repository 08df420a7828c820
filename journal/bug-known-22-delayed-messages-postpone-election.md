# known-22: Delayed Raft messages postpone an election

Status: partly fixed

**Found in** [simulator.md](simulator.md). **Promise:** F3, F4, A6.

**How it showed.** Raft messages arrive seconds late, after their sender has failed: they postpone the election.

**Cause.** Every message of the leader, and every response of a follower, counted as a sign of life, also one that later messages had overtaken.

**Fix.** A member numbers its Raft messages, in a protobuf field that 0.3.0 skips. An overtaken message is processed, because large frames take other connections, but it restarts no timer.

**Safety.** Only the times of elections and of stepping down change. No read relies on a lease: each waits for a commit.

**Rejected.** Ordering by the sender's wall clock, which every message has: a step back would depose a working leader.

**Cost.** About 5 bytes per Raft message.

**Test.** `overtaken_messages_do_not_postpone_an_election` in [failover.rs](../crates/sequencer/tests/simulation/failover.rs). Without the fix, the election took 856 ms.

**What remains.** Two causes outside the sequencer were not reached. They have no test, because no seed is known to fail by them: a very slow node holds a batch that waits for the archive, and an archive read outlasts its fault and holds its lane.
