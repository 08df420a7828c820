# operator-6: `MergeledgerDivergence` does not fire when a node exits as diverged

Status: fixed

**Found by** the `operator` tester, a model acting as a tester. **Promise:** O13.

**How it showed.** A node exited with `disagrees with the majority of its replicas`, and `mergeledger_digest_ties_total` stayed 0 on all nodes.

**Cause.** Only a tie without a majority was counted. A node that rejected effects, or met two siblings' digests at once, exited before it sent a digest, and its own
counters ended with its process.

**Fix.** A node counts every digest that differs, with or without a majority, and every rejection. A replica that disagrees tells its siblings, which count that too.
An outvoted node first marks its directory, then sends only that message for 250 ms, and then exits (`node/src/divergence.rs`). The alert also fires on a mismatch of
decisions, and for as long as a replica is disputed.

**Tests.** `check_divergence_detection` requires that a sibling has counted the divergence, in every scenario and random run. `diverged_replica_stops_while_copying_effects` fails
without the message. The alert's new terms have a `promtool` test.

**Script.** It passes with this fix alone: node 3 exits as diverged, and the counters reach 2. One run.
With the fix of operator-8, the script's directory is refused before any replica starts. That is no divergence, so this alert stays silent, and the node counts as down.

**Cost.** Peer protocol 4 has one more message. An outvoted node exits 250 ms later, and answers nothing meanwhile.

**What remains.** Until every node is upgraded, the message is not sent. Seed 1508 showed that.
