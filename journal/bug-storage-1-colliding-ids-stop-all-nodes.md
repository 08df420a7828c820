# storage-1: One batch with a colliding ID stalls or aborts all three nodes

Status: fixed

**Found by** the tester `storage`, a model acting as a tester. **Promises:** F18, H10.

**How it showed.** A caller stored IDs with equal hashes in 700 blocks, and then submitted 100,000 more. Each node took 1.8 to 3 GiB, and other callers waited for 15 s.

**Cause.** A lookup made one candidate for each pair of a queried ID and a block whose filter it passes. The hash is part of the disk format, so callers can compute collisions.

**Fix.** The work for a block is now bounded by its rows (`storage/src/history/candidates.rs`). If a lookup has far more IDs or more matches than a block has rows, one candidate stands for the
whole block, and its rows are searched for in the sorted IDs. A list of 2^19 candidates is compacted in the same way. That covers blocks in memory, segments, the index and the archive, and so the role `read` too.

- The screening on the `IdCheck` lane makes at most 64 probes per ID. IDs in the ranges that it skips go to the cold lane.
- A key that spans partitions of an index run is searched for twice at most, however often it repeats.
- A lookup keeps at most 2^20 queries for the archive's objects, and searches further objects whole.
- Adjacent pages share a read only within 8 MiB.

**Test.** `storage/tests/lookup_memory.rs`.

| Script, one run each | be566a7 | Fixed |
| --- | --- | --- |
| Default | 2,994 MiB; another token waited for 15.6 s | 187 MiB; 0.24 s |
| `--data-limit`, `--default-interval` | Not run | Pass |
| `reproduce-read` (new): a `read` certificate looks up 16,384 colliding IDs after 1,500 blocks | 706 MiB | 125 MiB |

**Cost.** Not measured for ordinary IDs, whose path gains two comparisons per block. A lookup of a colliding ID still reads every flushed page with that hash, so its time on the cold lane grows with what its caller has stored.

**Rejected design.** A secret seed for the hash. Filters and pages are shared by replicas and the archive, so it needs a new format, and leaves older history exposed.

**Without the fix.** With one candidate per ID and block, the test fails with 190 MiB.
