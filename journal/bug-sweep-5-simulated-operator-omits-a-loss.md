# sweep-5: the simulated operator does not declare a destroyed voter lost

Status: fixed

**Found by** the simulator, run by a model: seeds 12405, 65577 and 82980 of the first 100,000, at `8e435cfd`.

**How it showed.** "nodes are still being added or removed". The sequencer had no quorum, and `status` asked for an answer from a destroyed node, or the declaration of its loss.

**Cause.** A bug of the simulator. Its operator declared only nodes of the newest configuration that some process had applied. In these runs the sequencer
committed the addition of a node and made it a voter before any process applied that configuration. The node was then destroyed, and the quorum lost as in
[known-21](bug-known-21-second-voter-crash-halts.md). `node declare-lost` has no such filter, and `status` named the right node.

**Wrong guesses.** That the fault schedule exceeded its budget, or that the product replaced the voter too late.

**Fix.** The operator declares every destroyed node that it has not yet removed. With that alone, all three seeds pass, including the history checker.

**Test.** `destroyed_voter_outside_the_applied_configuration_is_declared_lost` runs those seeds. A change of timing can end their trigger; a sweep then finds others.
