# sweep-12: A joining replica copies snapshots forever beside a destroyed sibling

Status: fixed

**Found by** the simulator, run by a model.

**How it showed.** In seed 4006387, a node's replacement never ended: it installed 300 snapshots in two minutes. Payments committed throughout. The wallet seeds 4006759 and 4015670 failed alike.

**Cause.** After each snapshot, the replica first asked the destroyed sibling for the next blocks, and waited 250 ms. The seed has blocks of 5 ms and retains 16 KiB of log, so both other siblings had recycled those blocks by then. The default log retains far more. A first guess was the fix of [snapshots-1](bug-snapshots-1-stale-source-is-asked-again.md), but the loop is the same without it.

**Fix.** The first request for a block skips the siblings that are silent, unless all are. Later requests still go to each in turn, so a sibling that had nothing to send is asked too. No cost is known.

**Test.** `emptied_node_catches_up_beside_a_failed_sibling` fails without the fix. The three seeds fail before it, and pass with it.
