# leads-3: Recovery accepts an outdated log before a running non-voter with newer blocks has answered

Status: fixed

**Found by** the `leads` tester, a model acting as a tester.

**How it showed.** All voters restarted on old data, the coordinator last, while a non-voter with newer blocks was paused for 0.5 s. The ledger resumed without a confirmed mint.

**Cause.** `plan_recovery` awaited only voters, and checked only the statuses of the last second.

**Fix.** The coordinator awaits every node that it knows until that has answered, is declared lost, or has been silent for 5 s. An answer counts for as long, and the
coordinator's own pauses do not count. It also listens for 0.5 s in any case, because old data does not name a node that was added later.
A recovery whose log is attested by a majority's running or cleanly stopped processes waits for neither.

A non-voter writes its position when an outage begins. So if it was unreachable and has restarted, it still stops at a generation that lacks its blocks.

**Tests.** `recovery_awaits_a_non_voter_with_newer_blocks`, `recovery_awaits_a_node_that_was_added_after_the_voters_were_copied` and
`a_restarted_non_voter_stops_when_all_voters_were_rolled_back`, in the sequencer's simulation. `recovery_proceeds_once_a_non_voter_has_timed_out` bounds the wait.

**Scripts.** The script, and a variant with five voters and three paused nodes, each showed the bug on be566a7 (one run). `PAUSE_SECONDS=0` did not in three runs; the first
test has that race. All three pass 3 of 3 now.

**Cost.** A recovery after a crash takes 0.5 s longer, or 5 s while a non-voter is down. Above 125 nodes, add one round of probes to the 5 s.

**Limit.** A node that is silent for 5 s is unreachable, and one that the coordinator's data does not name is so after 0.5 s.

**Without the fix.** Without the wait, the first test has two cuts of one block, and the second starts from an old state.
