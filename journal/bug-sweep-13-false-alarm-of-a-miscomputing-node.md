# sweep-13: The simulator believes the duplicate count of a miscomputing node

Status: fixed. It was a false alarm, not a bug of the product.

**Found by** the simulator, run by a model.

**How it showed.** The wallet seed 4018739 failed with "the cross-check found IDs with two outcomes".

**Cause.** A node that was told to miscompute decided an ID that the committed block deferred, and then counted it twice. The simulator ignored that count only if the node exited as diverged, and this one was killed first.

**Fix.** It also ignores the count of a process that has run with an injected miscomputation. Every other process's count still fails the run, and the history checker still compares every outcome.

**Test.** The seed fails before the change. With it, the same run passes the history checker and the comparison of all replicas. No test is pinned to that seed, because any change of timing moves it.
