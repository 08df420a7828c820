# independent-2: Foreign history files on one node pay an ID twice

Status: fixed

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
Unlike the manifest of 0.4.0, it has no fallback for a file that it omits. The checkpoint is not listed, because the committed digest verifies it.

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

**Limits.** The list is trusted. A node without a readable one adopts the files that it finds, because it would otherwise discard its history after an upgrade or one bad sector.
A foreign list beside its foreign segments and runs, but with the replica's own checkpoint, is not detected either. Both fall under a machine that lies about its history.
On real processes, one of three nodes got all `shard-00000-*` files of a separately run copy, before either had a checkpoint. In two runs of two it reported the copy's mint, and in one a repeated mint committed again.
Without the list, the same files were quarantined. `known_bug_foreign_files_with_their_list_are_trusted` is the expected failure.
