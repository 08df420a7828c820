# sweep-1: clients return to a slow node although its siblings are current

Status: fixed

**Found by** the simulator, run by a model: seed 10230 at commit 04b6ad8f.

**How it showed.** Node 8 was 405 times slower, and three links of node 3 were blocked. Three seconds later, 5 of 14 calls
still took over 500 ms (up to 833 ms). No answer was wrong.

**Cause.** The stall at the start of the outage made the clients suspect all three replicas of a shard, so all were `Recovering`. Two mistakes
then ranked the slow node first:

- The rank ignored that this node still reported a lag, while its siblings reported `Current`.
- A sibling stayed marked for a batch that it had skipped in the stall, although it had since answered others in time.

**Fix.** A timely answer to a batch clears that mark. Among recovering nodes with the same mark, one that still reports a lag ranks last
(`client/src/core/health.rs`).

**Failed attempts.** The new tie-breaker alone left 4 late calls, exactly the limit. Ranking a reported lag before a skipped batch returned batches to a node
that claims to be current and never cuts them, and failed `node_that_skipped_a_batch_ranks_last_among_recovering_nodes`.

**Tests.** `recovering_node_that_reports_a_lag_ranks_below_one_that_is_current` in `crates/client/tests/client/failover.rs` has a case for each mistake.
With the fixes for this bug and for sweep-2 on that commit, the seed reaches 40% of its latency limits.

**Cost.** None measured. A node that skips only some batches can get traffic back sooner, if its siblings are suspected too.
