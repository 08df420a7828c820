# voters-1: Two full disks fence the running voters, and the halt outlasts the return of a majority

Status: fixed

**Found by** the tester `voters`, a model acting as a tester. **Promise:** F1.

**How it showed.** Two of three disks were full, one of those nodes stopped, and the other got space. Two voters that had never restarted then waited for the third. No release has it: the fix of [replication-2](bug-replication-2-restart-halts-beside-full-disk-voter.md) caused it.

**Cause.** Without a leader, the coordinator fenced every voter, although no majority could promise durably. A fenced voter never votes in its old group again, so the recovery needed all three.

**Fix.** Voters that still are members are fenced last, and only once the durable promises and the members with working logs are a majority. When the members regain a quorum, they get 2 s to elect a leader, also during an attempt.

**Safety.** The change only omits or delays fences.

**Rejected.** Letting fenced voters vouch for their logs in later ballots would also end this halt, but the proof of the handover relies on one ballot per voter.

**Failed attempt.** The first version repeated every fence once. That shifted the simulator's random numbers, and two scenarios of relays in `proxies.rs` then missed one block, which was [a bug of its own](bug-relays-1-second-relay-misses-the-cut.md).

**Tests.** `two_full_disks_leave_the_running_voters_their_majority`. The script passes, also with `--hung`.

**Cost.** A recovery in which some voters kept running takes one more disk write.

**Without the fix.** The test stays halted if members are fenced at once.
