# ended-1: Declaring a running voter lost just after another's crash halts the ledger

Status: open

**Found by** the tester `ended` of 0.6.0, a model. The vacant seats of [newcomer-3](bug-newcomer-3-declared-loss-does-not-prevent-halt.md) caused it, and the fix of [leases-3](bug-leases-3-returned-voter-stays-declared-lost.md) extended it to the leader.

**How it shows.** One voter of three is killed, and `node declare-lost` at once names another that runs. Nothing commits until the crashed node returns or is declared lost; `status` names it. 5 of 6 runs halted, none with 0.5.0, and none of 8 with a delay of 0.5 s or more. Nothing is lost.

**Cause.** The leader vacates the declared seat while it still counts the crashed voter as caught up. The new voter set then has one live member.

**No fix was built.** A stricter check only narrows the interval, because a crash can follow it. The leader could instead end the declaration of a node that responds, without vacating its seat. Undoing the vacancies would be worse: that halt needs no false declaration.

**Test.** The expected failure `known_bug_false_loss_declaration_beside_a_crash_does_not_halt`.
