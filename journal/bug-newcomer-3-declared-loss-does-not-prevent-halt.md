# newcomer-3: A voter that is already declared lost still halts the ledger

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** Node 3 is lost, and `node declare-lost 3` succeeds while payments commit. Node 2 then crashes and restarts. Nothing commits until the operator repeats the command.

**Cause**, as read. With a leader, the declaration is committed to `State::lost_nodes`, which only shortens a timeout. A recovery uses only the declarations of its own outage.

**Proposed fix**, not tried. Let a recovery use the committed declaration, if that is safe with old disks. Otherwise refuse the command while there is a quorum, and name `node remove`.

**Test.** The expected failure `test_voter_that_is_declared_lost_does_not_halt_a_later_recovery`.
