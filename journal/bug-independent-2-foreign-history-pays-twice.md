# independent-2: Foreign history files on one node pay an ID twice

Status: fixed, except for some files of releases up to 0.4.0

**Found by** a model, in the [independent check](independent-check.md) of 0.5.0.

**How it showed.** A mint of 100 was followed by 600,000 others. One of three nodes then got history files of a separately run copy of the cluster.
A lookup of the mint returned 404, its repeat committed again, and the balance was 200. `status` stayed `healthy`.

| Foreign files | Runs that paid twice |
| --- | --- |
| Index runs | 2 of 2, and 1 of 1 in 0.4.0 |
| Segments | 1 of 3 |
| Both | 1 of 1, which also reported the copy's mint as committed |

**Cause.** The files have valid checksums. Nothing binds a run to its segment, or a segment to the committed digest, and one replica searches old IDs.

**Fix.** `shard-N-own-files` lists the directory checksum of each history file before that file gets its name. A start quarantines all others, which the usual repair then replaces.
Unlike the manifest of 0.4.0, it has no fallback for a file that it omits.

The other options were compared by reasoning alone.

| Option | Problem |
| --- | --- |
| Seed the checksums with the directory's identity | A copy of the cluster has the same identity. |
| A random ID per process, in each name | Nearly free, but a snapshot of a running node shares it with the original. |
| Each file records the digest of its last block | A replica knows only the newest digest. A sibling's run has the right digest, but other outliers. |
| Look up a sample of each run's IDs at the start | Needs the archive for blocks that were deleted locally, and does not check segments. |
| The checkpoint lists the files, and later files name it | Needs no write, but accepts a copy's files until the next checkpoint, and rejects all files after the return of an older one. |

**Cost.** Each new or grown file costs one more small file and two more syncs, as in 0.4.0. That was counted, not timed.

**Tests.** `foreign_files.rs` has runs and segments of a copy of the same directory, instead of and beside the replica's own, and runs of deleted blocks.

## A foreign, missing or corrupt list

At first, a node without a readable list adopted the files that it found, so that it kept its history after an upgrade or one bad sector. A foreign list accepted its own files.
On real processes, one of three nodes got all `shard-00000-*` files of a separately run copy, before either had a checkpoint. In two runs of two it reported the copy's mint, and in one a repeated mint committed again.

**Fix.** The segments are compared with what the committed digest verifies (`history/comparison.rs`). Separately run copies differ in every non-empty block after they diverge, so one block decides for all earlier ones.

- A checkpoint records a hash of the time and the IDs of the last non-empty block in its segments. A start compares the last such block that both the checkpoint and the segments cover.
- Each later block that the replica applies, and that history already has, must have the same time and emptiness.

After a difference the node exits and keeps its files, because storage cannot tell which side is foreign.

| Option, compared by reasoning | Problem |
| --- | --- |
| The list names the checkpoint | Rejects all files after the return of an older checkpoint, and does nothing without a checkpoint or a list. |
| A token in the list and in the log, replaced at each start | Does nothing without a list, and needs a new log record with a crash-safe rotation. |
| **Compare content** | One block read per checkpoint and per start, and a cached directory read per replayed block. That was counted, not timed. |

## Some of a copy's files without the own list

The comparison still trusted foreign runs, filters or earlier segments beside the replica's own last segment, segments that end before the checkpoint's, and a catalog that covers the compared block.

**Fix.** The committed digest verifies the checkpoint, so trust now starts there.

- The list contains the checkpoint, and counts only if it does. All files that remain are then of one replica.
- The checkpoint holds a copy of the list, which replaces a list that is missing, corrupt or foreign. Of the later files, only the segment with the compared block is kept, and its runs are rebuilt.
  So one bad sector costs the files since the last checkpoint, and not the whole history.
- With neither, only files of disk formats 1 and 2 are kept.
- A sibling's blocks cannot hide foreign ones behind a gap. A repair first compares the block that the unusable checkpoint has a hash of, and a snapshot compares the segments after the last gap.

| Option, compared by reasoning | Problem |
| --- | --- |
| Quarantine everything without a list | One bad sector ends a ledger of one node. A foreign list still passes. |
| Two copies of the list | Two more syncs per flush. A foreign list still passes. |
| Chain the blocks' hashes | Reads all of history at such a start, and catalogs have no such hash. |

**Cost.** Each checkpoint also writes the list, and grows by about 20 bytes per history file. That was counted, not timed.

**Tests.** `foreign_files_are_not_used_without_the_replicas_list` has 81 combinations of list faults, file kinds, block ranges and checkpoints. Three other tests there have the catalog and the gaps.

## Files of releases up to 0.4.0

They record no origin, and the first start of 0.5.0 compared only their last segment. A model found that by reading the code.

**Fix.** Before an older run gets its new name, the migration compares its entries with the outliers of each local segment (`migration/run_content.rs`).

- A run that only lacks entries is quarantined and rebuilt.
- If a run has an ID that its segment lacks, the node exits and keeps both files.

| Option, compared by reasoning | Problem |
| --- | --- |
| Rebuild every run that differs | Beside a foreign segment, that discards the only evidence of the real IDs. |
| Rebuild all older runs | The same. It also needs free space, and the archive for deleted blocks. |
| Quarantine the segment too | A difference that all replicas share would remove every copy. |

**Cost.** The first start after an upgrade from 0.4.0 or earlier reads every run, and every local block with outliers. With random IDs that is all local history. Later starts and payments are unaffected.
One node had about 100 MB of history with 50% random IDs, written by each of 0.1.0 to 0.4.0. Its first start took 0.44 to 0.75 CPU-s, against 0.39 to 0.73 with 0.5.0, and quarantined nothing.
Each is one run with a warm page cache on a busy machine, of a development build against a release build. With the runs of a separately run copy of 0.4.0 and no manifest, 0.5.0 served, and this release exited.

**Tests.** `older_runs_and_segments_of_different_copies_are_refused_at_every_start`, `older_run_that_lacks_ids_is_rebuilt` and `own_older_runs_are_kept_with_every_kind_of_id`.

**Still open.** A confirmed ID can commit again in these cases:

- Earlier foreign segments come with their own runs, or neither they nor the replaced ones have outliers.
- A foreign run covers only blocks that were deleted locally, or whose segments are unreadable.
- Release 0.5.0 has already adopted the files.

A replica alone cannot detect foreign segments that match their runs: the directory is also that of a ledger whose earlier blocks were those.
**A fix exists, and was too large for this round.** Before its first duplicate check, a replica would compare one block's fingerprint per older segment with a majority of its siblings, or with the archive, and rebuild the runs of deleted blocks.
That needs a peer message, a stored mark, and a state in which a replica votes but accepts no batch. Until then, `audit --from-block 1` compares the replicas' segments.

The [second search](id-confirmation.md) of `9e38e5f1`, which is reverted until it has passed all tests, should end the second payment in all three cases if only one of several replicas has such files.
That node then exits at the first repeat that it misses, and answers lookups wrongly until then. Its test plants the miss, and no run had real files of 0.4.0.
The expected failure is `known_bug_older_foreign_segments_with_their_runs_are_not_used`.
