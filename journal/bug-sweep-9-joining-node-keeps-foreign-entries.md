# sweep-9: a joining node keeps another copy's entries of a future epoch

Status: fixed

**Found by** the simulator, run by a model: plain seed 2012082, at `5fbb0534`.

**How it showed.** "timeout of 60s waiting until every node has freed its disk". One node recycled no log file after its sixth, and had 112.

**Cause.** That node had started on the disk of a separately run copy of the cluster, whose log had an entry of epoch 21. The cluster stayed in epoch 20, so no checkpoint ever covered the entry.
A start refuses such a log, but did so only for an active replica, and this one was not active yet.

The full disk is the lesser effect. In epoch 21 the node would have taken the real entry with that ID for a duplicate, and voted for it without storing it. That follows from the code, and was not run.

**Fix.** Every replica exits if its log has an entry of a later epoch than the placement's. Only an active one also refuses the current epoch, because only its start begins a new one.

**Cost.** None.

**Test.** `joining_node_with_entries_of_a_future_epoch_exits`.
