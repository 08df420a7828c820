# known-16: A failure while a sibling recovers halts all commits

Status: not reached

**Found in** [followers.md](followers.md). **Promise:** F1, F6.

**How it shows.** A node fails while another replica of its shards still recovers: commits stop until that replica has caught up.

**Suspected cause,** from reading the code. `Membership::can_vote` (`crates/node/src/replica/membership.rs`) withholds acknowledgements and reports until every earlier block is durable and applied. `Replica::can_log_entries`
(`crates/node/src/replica/messages.rs`) also drops new entries while the replica is over 128 blocks behind. The survivor can neither certify an entry nor advance the watermark, so the halt lasts for the whole catch-up.

**Test.** [`test_failure_during_a_recovery_does_not_halt_commits`](../tests/known_bugs/test_overload.py), an expected failure.
