# operator-5: A snapshot keeps a replica's diverged history, and that node then pays a confirmed ID twice

Status: fixed

**Found by** the `operator` tester, a model acting as a tester. **Promises:** B6, L10, R5, F9, O10.

**How it showed.** One node started on a directory that a rehearsal copy of the cluster had continued. Its siblings had recycled their logs, so it installed snapshots.
It then served under `healthy`, denied a confirmed payment, and paid its retry again. `audit` said that replicas agree.

**Cause.** The receiver of a snapshot requested only the blocks after its own last one, and nothing compared those that it kept. The source's checkpoint then replaced
the chained digest, which was the only evidence. `audit` compared only state and digests.

**Fix.**

- Before it appends a block, the receiver fetches its own last 1,024 non-empty blocks, or 8 MiB, from the source, and compares the outcomes (`history/comparison.rs`).
  It uses the requests of a repair, so it also works with a source of 0.3.0. The blocks in memory are flushed first, so they are compared too.
- If they differ, it changes nothing, and is [disputed](bug-known-3-tied-replicas-answer.md). It tries the other sibling, and stops as diverged once a voting majority differs.
- `audit` compares hashes of the replicas' histories, and names a block that differs. It also fails if a replica is disputed.
- The sequencer refuses a directory of another copy of the cluster at its start: see [operator-8](bug-operator-8-one-wrong-directory-halts-ledger-permanently.md).

A suffix suffices. A history from another copy differs in its last non-empty block, whose time is that of another cut, or in the empty blocks after it. After a hardware
fault, a replica finishes at most the blocks until the next comparison, the tie timeout and the cut window: about 30 at the default interval.

**Tests.** `snapshot_does_not_continue_a_history_that_differs` (`storage`), and `history_audit_names_the_block_that_differs_within_the_local_histories` (`client`).

**Script.** It passes with the shards' half of the fix alone: node 3 exits as diverged. One run.

**Cost.** A replica that has history copies up to 8 MiB more per shard, and reads as much. If the source has deleted those blocks locally, it reads them from the archive.
`audit` reads up to 16M operations per row. Client protocol 4 has one more query.

**Wrong guesses.** The first version discarded the response that triggered the comparison, and compared one segment per request. `only_missing_blocks_are_transferred`
and `sibling_retains_no_log_beyond_the_lease_limit` failed. The response now waits, and an answer continues past small segments. Both tests are unchanged.

**What remains.** A node of 0.3.0 may already have a mixed history, whose differing block is old. `audit --from-block 1` finds it, as the upgrade steps say.

**Without the fix.** Without the comparison, the storage test installs the snapshot. The client's test covers a new query, which was not disabled.
