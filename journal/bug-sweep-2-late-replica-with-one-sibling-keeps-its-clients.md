# sweep-2: a late replica that receives from only one sibling keeps its clients

Status: fixed

**Found by** the simulator, run by a model: seed 24276 at commit 04b6ad8f.

**How it showed.** Node 1 of six received frames only from its sibling, node 2. Three seconds later, 7 of 12 calls still took over 500 ms.
No answer was wrong.

**Cause.** The node certified its entries with node 2, but got no rounds of the other shards, so it advanced only by copying blocks, up to a second late.
It still reported `Current`, because a lag of the execution did not count: siblings' decisions were assumed to hide it. Since the fix for
[known-3](bug-known-3-tied-replicas-answer.md), a reply needs the decisions of two replicas, and this node got those of one. The leader did not substitute it,
because it looked normal after each copy.

**Fix.** A lag behind the watermark also counts while fewer than two siblings answer the replica's entries or pings (`node/src/replica/pings.rs`).
The node then reports `Recovering`, and clients prefer its siblings. It still accepts batches, and its votes are unchanged.

**Failed attempts.** None.

**Tests.** `clients_leave_a_late_replica_that_receives_from_only_one_sibling` in `crates/simulator/tests/scenarios/fastest_row.rs` measured
720 ms without the fix, against a limit of 500 ms. With the fixes for this bug and for sweep-1 on that commit, the seed reaches 20% of its latency limits.

**Cost.** One timestamp per sibling and replica. A sibling that answers pings counts even if it is late with its decisions too.
