# replication-1: A failed row is never substituted, so commits wait for a slow follower's ledger

Status: not reached

**Found by** the tester `replication`, a model acting as a tester. **Promise:** F6, F8.

**How it shows.** A whole row fails while a sibling is slow: the row is never substituted, so commits wait for the slow node.

**Suspected cause,** from reading the code. `RoutePlanner::collect_row` (`crates/sequencer/src/routes.rs`) calls a node silent if its report is 500 ms older than the *median of its
own row*. That never holds for a row's only node, or if most of the row fails. The node has no recent report either, so
`measurements.get(&node).copied().unwrap_or_default()` gives it a delay of `Some(0)`: the dead node counts as the fastest executor.
`Routes::needs_follower_votes` then stays false, the follower does not vote above the watermark, and the watermark advances only
when the follower executes on its 600 ms timeout. The cut window closes repeatedly.

**Test.** [`test_failed_row_is_substituted_beside_a_slow_follower`](../tests/known_bugs/test_sequencer.py), an expected failure.
