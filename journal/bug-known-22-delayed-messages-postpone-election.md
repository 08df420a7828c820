# known-22: Delayed Raft messages postpone an election

Status: fixed

**Found in** [simulator.md](simulator.md). **Promise:** F3, F4, A6.

**How it showed.** Raft messages arrive seconds late, after their sender has failed: they postpone the election.

**Cause.** Every message of the leader, and every response of a follower, counted as a sign of life, also one that later messages had overtaken.

**Fix.** A member numbers its Raft messages, in a protobuf field that 0.3.0 skips. An overtaken message is processed, because large frames take other connections, but it restarts no timer.

**Safety.** Only the times of elections and of stepping down change. No read relies on a lease: each waits for a commit.

**Rejected.** Ordering by the sender's wall clock, which every message has: a step back would depose a working leader.

**Cost.** About 5 bytes per Raft message.

**Test.** `overtaken_messages_do_not_postpone_an_election` in [failover.rs](../crates/sequencer/tests/simulation/failover.rs). Without the fix, the election took 856 ms.

## The archive's parts

**A read that outlasts its fault held its lane,** because the lane had one job of up to 16 reads, which ended with the slowest. Now each read is a job, and 16 can be in flight.
So a request that hangs delays only its own operations, until its timeout of 30 s. `archive_read_that_outlasts_its_fault_delays_no_other` failed without that.

**A very slow node held a batch that waits for the archive.** The client moved reads from a slow node, but not batches, which such a node answers from its siblings' decisions.
A batch that waits for the archive is a read, and now moves like one. `batch_that_waits_for_the_archive_leaves_a_node_that_reports_a_lag` failed without that.

**Changed test.** `check_archive_queue_expiry` relied on one request holding the lane. It now first occupies the other 15 jobs, and keeps its limits.
