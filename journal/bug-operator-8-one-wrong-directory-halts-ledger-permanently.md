# operator-8: One wrong data directory at a full restart overwrites the intact majority's sequencer log

Status: fixed

**Found by** the `operator` tester, a model acting as a tester. This also covers the sequencer's half of operator-5.

**How it showed.** A copy of the cluster had run separately. At a full restart, one node got its directory from that copy. The ledger halted for good,
or lost a confirmed payment while `status` was `healthy`.

**Cause.** Recovery took the log with the highest generation, and a follower accepted any later generation. Positions were only ordered. Nothing
recorded from which generation another descends, and a copy shares the lineage.

**Fix.** A copy can only start through a recovery, so it has a generation with a ballot of its own.

- The state has an *ancestry*: the last position of each earlier generation. Recovery refuses a log whose ancestry excludes any node's committed
  position, and a follower stops at such a snapshot. A voter's position now comes from its log too. Other nodes write theirs when an outage begins.
- If the copy has had more generations, the cluster's state only looks old. The node stops once that state has its own registration, before it reports or gets an update.
- A copy of a *stopped* cluster continues the cluster's log exactly, so no ancestry differs. But each voter of a generation has promised its ballot on disk or stored its
  log. Recovery refuses a generation of which a majority of its voters has no trace. It compares the exact ballot, because an interrupted recovery leaves higher promises.
- A node that has not registered no longer tells another that it was removed. A removal in the copy had stopped the cluster's own node.

Both checks precede the fence, so a refusal writes no log. Recovery waits and names both sides instead of outvoting one: the same picture arises when
the majority is on old data, and the one node has the only confirmed blocks.

**Tests.** `copies.rs` in the sequencer's simulation, for a coordinator, a voter and a non-voter, at a restart and beside a running cluster, and
`refuses_a_directory_of_a_copy_and_recovers`, which adds the random faults (1,500 seeds were run).

**Scripts.** The script and `OMIT_REVOCATION=1` each showed the bug on be566a7 (one run), and pass 3 of 3 now. With four real nodes, a copy that had run under 0.3.0 or this
release was refused on a voter and a non-voter. A 0.3.0 cluster was upgraded a row at a time in two orders, with SIGKILL of all nodes after each row.

**Cost.** At a full restart, the wrong directory halts the ledger until its node is stopped or corrected. So does a majority of voters on data from before the last
recovery, where one current voter used to suffice; stopping one of them and declaring it lost overrides that. The state grows by about 30 bytes per recovery, for the last 1,024.

No version rose. The upgrade's own restart runs under the old rules version, and needs the checks most. So a probe says in its echoed time whether its sender decodes
the new response, and a Raft snapshot carries the ancestry in a field of its message that older peers ignore.

**Rejected.** Comparing a node's newest stored block with the end of its marker's generation: with a full disk the marker lags, and a correct node would be refused.

**Limits.** Each is the same on disk as a merely old directory, so the sequencer accepts it. The shards' digests can tell only if both have the same block.

- The copy was made from the stopped cluster, one of whose voters was already declared lost, and the cluster has not run since ([release-1](bug-release-1-copy-with-vacant-seat-replaces-ledger.md)).
- The copy's generation is older than the first one that the cluster's ancestry has, which starts with 0.4.0, and it ended at a lower index.

**Without the fix.** Without the ancestry, one test of `copies.rs` has a node serve from the copy. Three others fail without the check for an unknown generation.
