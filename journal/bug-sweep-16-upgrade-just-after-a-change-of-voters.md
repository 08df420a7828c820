# sweep-16: The simulator expects an upgrade not to wait for a voter that has just left

Status: open. It is a false alarm, not a bug of the product.

**Found by** the simulator, run by a model.

**How it shows.** Seed 6049838 fails with `no leader after an upgrade`, also at `069100bb`. Node 4 left the voters 150 ms before all nodes crashed, and stays down. The recovery waits for it, and `status` names it and the remedy.

**Cause,** by reading. A recovery awaits every voter set that its logs do not show to be superseded, which it must. The simulator declares a node lost only if a status lists it as a voter. It should follow `waiting_for` instead; that was not changed.
