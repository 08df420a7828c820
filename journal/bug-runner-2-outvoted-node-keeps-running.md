# runner-2: A node with another copy's shard files can keep running although it is outvoted

Status: fixed

**In 0.5.0.** A node now compares itself with a [committed digest](committed-digests.md), and needs no vote.
The test is `node_with_foreign_files_exits_after_a_sibling_has_copied_and_restarted`. The rest of this file describes 0.4.0.

**Found by** a script of the tester `runner`, a model. **Promise:** F9.

**How it showed.** As in the script of operator-5, a node starts with the shard files of a separately run copy of the cluster, after its siblings have recycled their logs. It keeps its own sequencer files.
In two of three runs it had not exited after 390 s. In a traced run it was `disputed`, served no replica and installed no snapshot.

**Cause.** The node found that both siblings' histories differ, but their digests were no votes. A replica votes against a sibling only if it has executed every block since the two agreed.

1. The replay of a node's own log counted as a copy. So a restart ended its vote until the next comparison, up to four idle blocks later.
   The script restarts all nodes, and stopped node 3 about 0.2 s after the recovery. At `89d3343` it passed three of three runs; the commits since were not bisected.
2. A sibling that followed for a second, long after the disputed block, lost its vote too. This failed the second run after the first fix.
3. A differing history of one sibling and rejected effects of the other were counted separately. Only a simulation showed this.

**Fix.**

1. The log record of an executed block has its digest and the siblings against which that votes. A process that reaches this digest from its log or checkpoint continues the vote.
2. A replica answers `Disagreement` with its last vote before a copy, if that includes the disputed block. A vote counts only for a block that it includes.
3. Both kinds of evidence count towards one majority.

**Tests.** These scenarios in `simulator/tests/scenarios/divergence.rs` fail without their fix:

1. `restarted_siblings_outvote_a_replica_whose_history_differs`, `restarted_siblings_outvote_a_replica_that_rejects_their_effects`
2. `sibling_that_copied_only_later_blocks_votes_against_a_differing_history`, `sibling_that_copied_only_later_blocks_votes_for_its_rejected_effects`
3. `differing_history_and_rejected_effects_form_a_majority`

`restart_gives_no_vote_to_the_copy_of_a_diverged_executor` checks that a copy still cannot stop a correct node.
`test_node_with_the_shard_files_of_another_copy_exits` uses real processes. It stays `timing_dependent`, because its load can make a sibling need a snapshot.

**Script.** It passes eight of eight runs, with a debug build on busy cores.

**Cost.** Disk format 2 has one more kind of log record, which adds about 22 bytes to each executed block of a shard. No new message. Throughput was not measured.

**What remains.** While the diverged node is down, a sibling installs a snapshot, or copies blocks and then restarts from a later checkpoint. It then has no record that it executed the disputed block.
Counting it would let a copy stop a correct node. So the diverged node stays `disputed` and keeps its files, but does not exit.
The expected failure is `known_bug_sibling_that_restarts_after_a_copy_has_no_vote`.
