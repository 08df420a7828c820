# newcomer-3: A voter that is already declared lost still halts the ledger

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** Node 3 is lost, and `node declare-lost 3` succeeds while payments commit. Node 2 then crashes and restarts. Nothing commits until the operator repeats the command.

**Cause.** With a leader, the declaration is committed to `State::lost_nodes`, which only shortens a timeout. A recovery uses only the declarations of its own outage.

| Option | Result |
| --- | --- |
| A recovery uses the committed declaration | Unsafe. The node may still run, and commit with a voter whose disk is then rolled back: the second history of [known-21](bug-known-21-second-voter-crash-halts.md). |
| Refuse the command while there is a quorum | The halt remains, and an upgrade needs the command with a quorum. |
| **Vacate the node's seat** | Chosen. |

**Fix.** After a declaration, the leader replaces the voter's member, by joint consensus, with one that no process holds. The number of voters stays the same.
Every later commit needs a majority among the others, also the change that gives the node a member again. So one of their intact logs has it, and a recovery need not await a seat that is vacant from the newest log's last known commit to its end.
That does not depend on the declaration being true. A node that runs, or returns, regains its vote through the leader.

A recovery must not end a vacancy. One voter could miss the new generation, and later supply the newest log, in which the seat is still vacant. So a returned node gets no member and does not coordinate.
The exception is a majority that needs it, and then each absent voter must be declared lost: a handover does not suffice.

The first version vacated a seat only once its reports were overdue. The system test crashed the second voter before those 750 ms had passed. A new declaration now acts at once.

**Cost.** Such a recovery still waits 5 s for the lost node's block report, which can show that all logs are old. While a seat is vacant, the node cannot replace another voter that fails, unless that one is declared lost.
A majority of old disks from the time of a vacancy now recovers without the third node, which is [outside the promises](bug-listed-5-old-disks-without-a-newer-archive.md).

**Tests.** `test_voter_that_is_declared_lost_does_not_halt_a_later_recovery`, `loss_declaration_with_a_quorum_covers_every_later_recovery`, and four scenarios beside it for the node's return.
`keeps_one_history_when_a_lost_voter_returns` rolls back other disks at random. It and `keeps_one_history_and_recovers` each passed 3,000 further seeds.
If a recovery gives the returned node a member, `recovery_gives_no_vote_to_a_lost_voter_that_has_returned` loses commits. The 60 default seeds do not detect that.
