# sweep-7: the simulator's check of moves cannot read a diverged node

Status: fixed; a false alarm

**Found by** the simulator, run by a model: seed 24138 of the first 30,000, at `ec25ef9b`.

**How it showed.** "early deletion: the move of shard 0 has ended, but of [4, 2, 3] only [3] have all blocks through 18". The run stops there, before the history checker.

**Cause.** Node 2 miscomputes shard 2, and marks its directory as diverged just before the move of shard 0 ends. `StoppedNode::open` refuses such a directory,
so the check counts none of that node's blocks. It exempts a node whose data a fault destroys after its vote, but does not count this fault as one.
Node 2 did have block 18 of shard 0 on its synced disk. It diverged in block 18 of shard 2.

**Fix.** The check removes the mark from its copy of the disk, and reads the blocks. In the diverged shard, it counts only those before the wrong one. Exempting the node would have weakened it.

**Test.** `move_ends_with_a_readable_majority_beside_a_diverged_node`. Changes of timing [have ended its trigger](weakened-tests.md#pinned-seeds).
