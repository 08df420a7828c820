# replication-2: A voter's restart halts the ledger indefinitely while another voter's disk is full

Status: fixed

**Found by** the tester `replication`, a model acting as a tester. **Promise:** F11.

**How it showed.** A voter restarts while another voter's disk is full: the ledger halts until that disk has space.

**Cause.** The restarted voter needs a Raft commit, or a recovery, to vote again. The voter with the full disk acknowledged no entry, so nothing committed. But heartbeats and
votes do not wait for the disk, so it kept a leader in its term, and a leader prevents a recovery and a loss declaration. A hung fsync had the same effect.

**Fix.** A voter's log has *failed* once it has lacked space for 1 s, or one write has taken 10 s (`WriteQueue::has_log_failed`). Such a voter answers no Raft request, and as the
leader it does not count itself towards the quorum. It still answers probes, promises from memory, and can coordinate a recovery.

**Safety.** The change only drops messages and makes a leader step down, and Raft tolerates both at any time. Acknowledgements wait for the disk as before, and a recovery still needs durable promises of a majority.

**Rejected.** Silence after any write of 1 s: a majority that needs a disk with 1.5 s fsyncs would never commit.

**Cost.** A voter whose every write takes over 10 s counts as down. Beside an fsync that has just hung, a restart pauses commits for those 10 s. A full node of 0.3.0 still causes the halt.

**Tests.** `voter_restarts_beside_a_voter_whose_disk_is_full_or_hung` in [restarts.rs](../crates/sequencer/tests/simulation/restarts.rs), and the random `clean_restart_recovers_beside_a_lasting_fault`.

**Script.** It showed the bug on be566a7, and passed with the fix, in one run each. Its variants were not run.

**Without the fix.** The first test stays halted if no log counts as failed.
