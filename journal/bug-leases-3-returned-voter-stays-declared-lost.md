# leases-3: A voter that returned without a restart stays declared lost

Status: fixed

**Found by** a model that tested the fix of [newcomer-3](bug-newcomer-3-declared-loss-does-not-prevent-halt.md), which caused it. No release has it.

**How it shows.** A paused voter is declared lost, resumes and votes again. Later it pauses for 2 s, and another voter crashes. Two intact voters then run, but nothing commits.

**Cause.** Only a new process or a removal cleared `State::lost_nodes`, so the leader vacated the seat again at each overdue report.

**Fix.** The entry that promotes the node's learner to a voter also ends the declaration. The seat is not vacant in that state either way, so no recovery omits more voters than before.
An upgrade starts a new generation from one state, so nodes cannot differ by having applied such an entry under 0.5.0.

**Cost.** None: no message or format changes.

**What remains** (from reading, not run). A declaration of a running voter whose seat is never vacated lasts until the first vacancy has ended: the node is the leader, or the leader changes at once.

**Test.** `loss_declaration_ends_when_the_same_process_votes_again`, which fails without the fix.
