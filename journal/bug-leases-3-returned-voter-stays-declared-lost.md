# leases-3: A voter that returned without a restart stays declared lost

Status: fixed

**Found by** a model that tested the fix of [newcomer-3](bug-newcomer-3-declared-loss-does-not-prevent-halt.md), which caused it. No release has it.

**How it shows.** A paused voter is declared lost, resumes and votes again. Later it pauses for 2 s, and another voter crashes. Two intact voters then run, but nothing commits.

**Cause.** Only a new process or a removal cleared `State::lost_nodes`, so the leader vacated the seat again at each overdue report.

**Fix.** The entry that promotes the node's learner to a voter also ends the declaration. The seat is not vacant in that state either way, so no recovery omits more voters than before.
An upgrade starts a new generation from one state, so nodes cannot differ by having applied such an entry under 0.5.0.

**Cost.** None: no message or format changes.

**A seat that was never vacated.** A leader vacated a running voter's seat only if it had accepted the declaration itself, and never its own. Such a declaration lasted until the node's next pause, with the same halt.
Every leader now vacates the seat of every declared voter, which deletes that bookkeeping. So a declaration of the leader costs one transfer of the leadership.

**Tests.** `loss_declaration_ends_when_the_same_process_votes_again` and `loss_declaration_of_the_leader_ends`. Each fails without its fix.
