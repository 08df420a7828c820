# rounds-4: With one intact row, each round takes a hop between regions

Status: not reached

**Found by** the load model, run by a model. It is what remains of [rounds-2](bug-rounds-2-three-hops-per-round.md).

**How it shows.** Six nodes form three rows, with round trips of 10, 30 and 35 ms, and carry `contended` at 60% of their capacity. Two nodes in different rows fail, and share no shard.
Between the nearest rows, p99 settles at 465 ms, but the backlog of the first second takes 10 to 15 s to drain. Between the others a backlog grows, and p99 is 0.7 to 2.6 s after 15 s.

At `cdfd31d3`, with the new admission window and executor, no backlog grows between any rows: p99 is 420 to 460 ms. Which change did that was not separated.
In five of six cases, the 5 s in which both nodes return still have 560 to 680 ms. Real nodes ran only the nearest rows, at `dad28459`, and exceeded the table's bounds.

[A second substitute](rounds-between-rows.md#two-substitutes) needs two intact rows, or five rows, so it changed nothing here: p99 is 419 to 466 ms during the outage, and 481 to 708 ms at the return.

**Cause.** The second execution alternates between the two incomplete rows. Eight hops of 15 or 17.5 ms and the computation between them take about a block interval, so any further work makes blocks late.

**Fix.** None. [The journal of the decision](rounds-between-rows.md#not-built-executing-ahead-of-the-confirmation) has a design. Five rows keep three intact ones through any two failures.

**Test.** `known_bug_latency_holds_with_failed_nodes_in_two_rows` is the expected failure.
