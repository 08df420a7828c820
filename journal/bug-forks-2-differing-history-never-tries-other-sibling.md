# forks-2: A node whose history differs never tries its second sibling, so it never exits

Status: fixed

**Found by** the `forks` tester, a model acting as a tester. **Promise:** F9. It was a defect of the fix of [operator-5](bug-operator-5-snapshot-keeps-diverged-history-pays-twice.md).

**How it showed.** A write into a node's memory made it refuse a payment. It crashed before the next comparison, and restarted after its siblings had recycled their logs.
It compared its history with one sibling's, and then stayed `disputed`.

**Cause.** The catch-up kept offering the same sibling as the snapshot's source, and the replica discarded that offer. Each discarded offer also skipped the other sibling's turn.

**Fix.** A sibling whose history differs is no longer taken as a source in the first place, so the other's offer is the one that remains.

**Test.** `replica_whose_history_differs_from_both_siblings_stops_without_a_snapshot`, in the simulator.

**Cost.** None.

**Without the fix.** The scenario fails: the node never stops.
