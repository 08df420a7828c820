# replication-4: One failed link and one SIGTERM restart halt the ledger until the link is repaired

Status: fixed

**Found by** the tester `replication`, a model acting as a tester. **Promise:** F11.

**How it showed.** A voter restarts while the link between the other two has failed: the ledger halts until the link is repaired.

**Cause.** Each node took the first voter that answered it for the coordinator. That voter lacked an answer over the failed link, so it had no plan, and the voters that had every answer waited for it.

**Fix.** A voter that has the answers which a recovery needs coordinates once every earlier voter has reported missing answers for 1 s (`Takeover`).
The report is the start of `waiting_for`, which 0.3.0 sends too, so this works during an upgrade.

**Safety.** Ballots and fences order the attempts, whoever makes them; a partition could always produce two coordinators. The new coordinator applies all of `plan_recovery`,
and awaits the non-voters for its own full timeout. A coordinator that refuses for another reason, such as a wrong directory, is not replaced.

**Rejected.** A plain timeout: it would interrupt a coordinator with a slow disk, and the second ballot would discard the handover. Probes through a proxy: the coordinator must also win an election, and Raft uses no proxy.

**Failed attempt.** At first the timeout also ran while the earlier voter was down. Both then coordinated as soon as it started, and lost the handover.

**Found by the new random test,** with five voters: two coordinators, whose second ballot discarded the handover. Either the link between the first two had failed, or the first voter restarted during
another's attempt. Now the owner of an unfinished ballot stays the coordinator, and a voter that omits an earlier one waits 0.5 s. Both only delay attempts.

**Cost.** A takeover adds 1 s to a recovery. A clean restart while the first voter is down takes 0.5 s longer.

**Status output.** A voter that reaches the leader only through a proxy now reports that it waits, so `status` does not count it in `Tolerates`.

**Tests.** `voter_restarts_beside_a_failed_link` and `power_loss_is_recovered_beside_a_failed_link` in [restarts.rs](../crates/sequencer/tests/simulation/restarts.rs), and the random `clean_restart_recovers_beside_a_lasting_fault`.

**Script.** It showed the bug on be566a7, and passed with the fix, in one run each. Its variants were not run.

**Without the fix.** Without the takeover, both tests of `restarts.rs` stay halted.
