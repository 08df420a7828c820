# known-5: A node that diverges right after a catch-up never stops

Status: fixed

**Found in** the history of `run_divergence`, by a model: `e97302c` added a wait before the fault. **Promise:** F9.

**How it showed.** Without that wait, seeds 44 and 722 timed out. The diverged node stayed up without serving, while its siblings went on.

**Cause.** A digest voted against a sibling only if the two had compared one since the sender last copied a block, and a start counts as a copy. If the fault came
before that comparison, they never agreed again. So the sender never voted, although it had itself executed the block that differs.

**Fix.** Such a digest now names the sender's last copied block, and its digest of that block. The receiver keeps its own last 1,024 digests, and counts the vote if it has the same one.
That match also counts as a comparison in the other direction. Without it, 3 of 2,500 runs with a forced divergence did not stop a node whose own digests began after that block.

If the sibling has copied the very block that differs, the node must not stop. It then sees exactly what a correct node sees beside a faulty one and its copy, and F9 says
that a copy cannot stop a correct node. That node is now [disputed](bug-known-3-tied-replicas-answer.md): it answers nothing, `status` names it, and the alert fires until it is emptied.

**Tests.** `replica_that_diverges_right_after_a_catch_up_stops`, which fails without the fix. `run_divergence` injects three faults.

| Fault | The node must exit, unless in every shard |
| --- | --- |
| All digests change at once, as before `e97302c` | A sibling has not agreed with it since that sibling's last copy |
| The digests change after its last finished block | A sibling has copied a later block |
| All digests change after a wait | No exception |

In the exceptions it must be disputed, also after a restart, and the alert must fire.

**Failed attempt.** The first check without its exception passed 4,999 of 5,000 seeds, since a replica [serves only after a comparison](bug-known-3-tied-replicas-answer.md#results-need-two-replicas).
In seed 4317, a sibling had copied blocks while its link from the node was down, and the fault came 56 ms after the repair. That fault also changes the digests of those blocks. So the node sees
what the correct node sees in `copy_of_a_diverged_executor_never_stops_the_correct_node`, where F9 forbids the exit.

**Cost.** Peer protocol 4 has one more message, and a replica keeps about 40 KiB of digests.
