# clocks-2: One node with a fast clock fails valid credentials

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** One of three nodes is two days ahead, and a credential has one day left. A third of a token's payments are `unknown`, and about half of a certificate's commands fail as expired. `status` is `healthy`.

**Cause.** A node checks the expiry against the later of its clock and block time, and answers `Revoked`. The client treats that as final, and tries no other node.

**Fix.** The rejection is final only once block time has reached the expiry: the newest cut's time, plus the monotonic time since its arrival. If only the node's clock has, it answers `Unavailable`, and the client asks a sibling.
The node still serves nothing by block time alone, because that can lag.

The node's own HTTP port answered 401 for a second reason. `LedgerClock` trusted the earlier of its own clock and one node's, and both could be the same machine's.
If that node is over 2 s and a block interval ahead of block time, it now takes the lower median of all nodes' times.

**Cost.** An expired credential gets a timeout instead of a rejection from a node that started during a halt. A gateway's sample then waits up to 2 s for nodes that are down.

**Limits.** With one row, a fast node's shards have no sibling to ask. `status` does not compare the clocks.

**Tests.** `test_valid_token_pays_beside_one_node_with_a_fast_clock` and `test_port_of_a_node_with_a_fast_clock_accepts_a_valid_token`.
