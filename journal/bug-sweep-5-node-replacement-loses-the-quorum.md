# sweep-5: the sequencer waits for a destroyed voter after nodes are replaced beside other faults

Status: not reached

**Found by** the simulator, run by a model: seeds 12405, 65577 and 82980 of the first 100,000, at `8e435cfd`. Only [sweep-6](bug-sweep-6-latency-recovers-late.md) failed besides.
No seed violated safety, but these runs stop before the history checker.

**How it showed.** "nodes are still being added or removed". In seeds 12405 and 65577, the sequencer has no quorum, and `status` asks for an answer from node 4, or the declaration of its loss.
In seed 12405, node 4 was destroyed while it was still a voter.

**Cause.** Not traced. The state is that of [known-21](bug-known-21-second-voter-crash-halts.md), and the simulated operator does not declare the node lost.
It is not known whether the fault schedule exceeds its own budget, or the product replaces the voter too late. Sweeps of 0.4.0 had no such failure.

**Test.** `known_bug_replacement_of_nodes_beside_other_faults_completes` is an expected failure. Any change of timing can end its trigger.
