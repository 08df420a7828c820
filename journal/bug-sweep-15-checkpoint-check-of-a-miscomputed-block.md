# sweep-15: The simulator requires a valid checkpoint of a miscomputed block

Status: fixed. It was a false alarm, not a bug of the product.

**Found by** the simulator, run by a model.

**How it showed.** Seed 6010688 with `--archive-loss` panicked with `deferred queue has invalid ages or repeated IDs`, in the check that a checkpoint reproduces a node's state.

**Cause.** The node was told to miscompute. Its block 14 had deferred a payment, although its state said that the block has no deferrals. Both siblings had already reported other digests for it, and a node writes checkpoints only of verified blocks. The check encodes the newest state, verified or not.

**Fix.** The check skips a process that has run with an injected miscomputation, like [sweep-13](bug-sweep-13-false-alarm-of-a-miscomputing-node.md).

**Test.** The seed fails before the change, and passes with it. No test is pinned to it, because any change of timing moves it.
