# sweep-12: A joining replica copies snapshots forever beside a destroyed sibling

Status: open

**Found by** the simulator, run by a model.

**How it showed.** In seed 4006387, a node's replacement never ended: it installed 300 snapshots in two minutes. Payments committed throughout.

**Cause.** After each snapshot, the replica first asks the destroyed sibling for the next blocks, and waits 250 ms. The seed has blocks of 5 ms and retains 16 KiB of log, so both other siblings have recycled those blocks by then. The default log retains far more. A first guess was the fix of [snapshots-1](bug-snapshots-1-stale-source-is-asked-again.md), but the loop is the same without it.

**Fix.** None was tried. The replica should first ask its snapshot's source, or skip a silent sibling.

**Test.** None: it would depend on the seed.
