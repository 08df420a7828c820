# seals-2: After a restart, one node without the archive halts the ledger

Status: fixed. Found by the tester `seals`, a model.

**How it showed.** All nodes restarted, and node 1 lacked the archive's mount. It led the recovered sequencer, and nothing committed until it was stopped.

**Cause.** A recovered leader must write a head, and nothing moved the leadership away from one that could not.

**Fix.** It hands over after 2 s of failures, or 6 s without a result, to a voter that has [reached the archive](heads-and-seals.md) within 2 s.

**Rejected.** Rotating through the voters would change the leader every few seconds during each archive outage.

**Tests.** `restart_commits_whichever_node_lacks_the_archive`, `leader_stays_while_no_node_reaches_the_archive` and `leadership_does_not_circle_while_the_archive_is_read_only`.
