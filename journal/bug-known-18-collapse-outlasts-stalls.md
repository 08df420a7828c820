# known-18: A collapse outlasts repeated stalls

Status: fixed

**Found in** [simulator.md](simulator.md). **Promise:** B13, F17.

**How it showed.** Nodes stall repeatedly near capacity: a congestion collapse outlasts the stalls, with no commit for up to 27 s in simulation.

**Cause.** Stalls gave wrong samples that raised the admission limit, and no cut came to lower it. The clients' backlog was admitted, and the cut window closed. Every node then reported `Lagging`,
so clients resent their batches, after a timeout or to the first node that recovered. The first copies were still pending, and both were executed.

**Fix.** The samples are [corrected](bug-stress-6-admission-limit-spike-after-restart.md), and each node's [window](bug-stress-4-disk-overload-raises-admission-limit.md) closes without a cut. While no replica of a shard serves, and for 1 s afterwards,
a client resends a batch only if its node is unreachable or has rejected it.

**Cost.** A node that stays faulty after such a stall keeps its batches 1 s longer.

**Tests.** `commit_rate_recovers_after_repeated_stalls` in [overload.rs](../crates/simulator/tests/scenarios/overload.rs) has 1.78 sends per payment and a gap of 4.7 s without the fix.
The client's `batches_of_a_stalled_cluster_are_not_resent` fails without it too. The scenario that `69bdbcd` had weakened is back with its unscaled snapshot chunks.
Its one seed also passes without the fix, and the other 23 were not repeated.

**Runs.** The script, once each: 31% of the offered rate and a gap of 3.5 s on 0.3.0, and 104% and 0.8 s with the fix.
