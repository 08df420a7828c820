# replication-1: A failed row is never substituted, so commits wait for a slow follower's ledger

Status: fixed

**Found by** the tester `replication`, a model acting as a tester. **Promise:** F6, F8.

**How it shows.** A whole row fails while a sibling is slow: the row is never substituted, so commits wait for the slow node.

**Cause.** A node was silent if its report was 500 ms older than the median of its own row, which never holds if most of the row fails. It then had a delay of zero, and counted as an executor.
Besides, at most a quarter of a row could be substituted as silent.

**Fix.** The age counts from the median of all rows' medians, and silent nodes need no slot (`sequencer/src/routes.rs`).

**Cost.** A row's only node that was silent for 500 ms now follows for at least 2 s afterwards, like any other node.

**Test.** `every_node_of_a_failed_row_is_substituted`, with 3 and 12 nodes, fails without the fix.

**A changed test.** Two scenarios of `id_check.rs` block a writer's links until its entry expires. That writer is now substituted, and in one seed no entry was skipped, which they assert.
Their cluster now has three more nodes without replicas, so the writer still reaches the leader. Their assertions are unchanged.

**Script.** be566a7 cut 68 of 100 blocks, with a p99 of 2,040 ms. The fix cut 100, with 371 ms.
