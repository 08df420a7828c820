# storage-3: Stored transfers can forge a segment trailer, so one crash erases history and IDs pay twice

Status: fixed, except for some files of releases up to 0.3.0

**Found by** the tester `storage`, a model acting as a tester. **Promises:** B6, F2, F15, L10.

**How it showed.** A `pay` token submitted refused transfers whose rows were valid trailers. A node got SIGKILL during the next append. It then took
its segment for empty, and paid 20 confirmed payments again.

**Cause.** Recovery scanned a torn segment backwards for a page end with valid checksums. Those pages hold callers' bytes, and the checksums were predictable.

**Fix.**

- `shard-N-manifest` (`storage/src/history/manifest.rs`) has the length and the directory checksum of each segment. An entry is durable before any file has its name.
  Recovery reads the trailer only there. A segment that is shorter, or has another trailer there, is corrupt.
- A segment without an entry was written by an older release, or its manifest is lost. Each page end is a candidate (`trailer_search.rs`). One counts only if its parts
  follow each other from offset 0, and over half of those bytes pass their checksums. Unless exactly one counts, the file is corrupt, and siblings supply its blocks.
  A segment that an older release emptied fails this check too.
- The directory of a checkpoint, index run, catalog or filter must directly precede its trailer, and follow its sections. A checkpoint's must cover the file.
- If the index names a block that its segment lacks, the lookup fails as corrupt. It aborted the node before.

**Tests.** `storage/tests/history/forgery.rs`: torn and truncated files, with and without a manifest, and a well-formed segment of the same name.

| Script | be566a7 | Fixed | Torn by be566a7, started by the fixed build |
| --- | --- | --- | --- |
| Default | Bug | Passes | Passes |
| `--all-nodes` | Bug | Passes | Passes |
| `--default-layout` | Not run | Passes | Not run |

Each is one run. The segment's layout is unchanged, so the script's forgery still has the right checksums.

**Cost.** Each flush writes one more small file, with two more syncs, on the background lane. The first start after an upgrade reads each shard's last segment, and those that
are not full or precede a small one; that is all history of 0.1.0 that is not yet merged. Neither was timed. The disk format stays 2, because older releases ignore the manifest.
A segment that is copied by hand from another node may have another trailer, and then counts as corrupt.

**Rejected designs.** A salt in the trailer needs a fallback for older files, which a forger would select. A length in the file name needs a new format, and changes the name in a repair.

**Related suspicions.** A full disk without a kill leaves no torn end, because the append truncates the file; a kill before that truncation is the case above. A fixed node cannot spread
erased history in a snapshot, because it does not open such a segment. A copy that an older release has already received is well-formed, and only a comparison of replicas finds it.

**Limits,** from reading the code; no script shows them.

- Without an entry, a full segment that is followed by a large one is accepted after a check of its list of parts, because reading all history would take as long as a scrub.
  A forgery there needs a whole list in consecutive stored bytes, and a truncation at that page, before the entry is written.
- [versions-1](bug-versions-1-forged-prefix-halts-upgrade.md) has the limits of a file with several valid trailers.
- Index runs had no entry until [forgery-2](bug-forgery-2-forged-index-trailer-pays-twice.md).

**Without the fix.** With the old backward scan, the tests of a torn file, a truncated file and a well-formed segment all fail. The last also fails if only the manifest is ignored.

## Older files that end at a forgery

A file of 0.3.0 or earlier has no recorded end. Since 0.6.0, the migration [compares each run with its segments](bug-independent-2-foreign-history-pays-twice.md#files-of-releases-up-to-040).
So a node exits if a truncation has removed an indexed ID from a segment, and rebuilds a truncated run. These cases are still open, and let a confirmed ID commit again:

| Case | Fix |
| --- | --- |
| A segment is truncated at an exact forgery, and has lost only time-ordered IDs | None on one replica. The test's forged prefix is byte for byte the intact segment that the writer produces for other operations, so a reader that refuses it also refuses a correct directory. |
| The same for a full segment before a large one, with only a forged list of parts | Reading all history at the first start would reduce it to the first case. |
| A run of locally deleted blocks is truncated at an exact forgery | A rebuild from the archive |
| A log has a forged group after a torn retry ([losses-4](bug-losses-4-first-log-segment-accepts-forged-records.md)) | None on one replica. The group has exactly the bytes of a real one. |

With several rows **a fix exists, and was too large for this round:** the comparison with siblings that independent-2 describes, over every block at a segment's end and in the older log. With one row and no archive, no second record exists.
The expected failure is `known_bug_older_segment_that_is_truncated_at_an_exact_forgery_is_not_used`. The other three cases have no test.
