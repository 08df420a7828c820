# independent-2: Foreign history files on one node pay an ID twice

Status: not reached

**Found by** a model, in the [independent check](independent-check.md) of 0.5.0.

**How it showed.** A mint of 100 was followed by 600,000 others. One of three nodes then got history files of a separately run copy of the cluster.
A lookup of the mint returned 404, its repeat committed again, and the balance was 200. `status` stayed `healthy`.

| Foreign files | Runs that paid twice |
| --- | --- |
| Index runs | 2 of 2, and 1 of 1 in 0.4.0 |
| Segments | 1 of 3 |
| Both | 1 of 1, which also reported the copy's mint as committed |

**Cause.** The files have valid checksums. Nothing binds a run to its segment, or a segment to the committed digest, and one replica searches old IDs.

**Possible fix, not tried.** A run and a segment record the digest of their last block, and recovery compares it with the shard's chain. That changes the disk format.

**Test.** `known_bug_index_runs_of_another_history_hide_stored_ids` covers the index runs, in the store alone.
