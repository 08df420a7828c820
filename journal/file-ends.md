# Where a history file ends

## Problem

Segments, runs and checkpoints hold callers' bytes, and all their checksums are predictable. A reader that takes the trailer from the end of the file
can therefore read a caller's forgery after a torn append or a truncation. That caused [storage-3](bug-storage-3-forged-trailer-pays-twice.md),
[forgery-2](bug-forgery-2-forged-index-trailer-pays-twice.md), [tails-1](bug-tails-1-forged-directory-extends-a-filter.md) and [versions-1](bug-versions-1-forged-prefix-halts-upgrade.md).

Release 0.4.0 had three defences: a manifest for segments and runs, a search for the trailer if the manifest was lost, and layout checks for everything else.
The last two only made a forgery harder. Memos give a caller long runs of chosen bytes, which would have made it easy again.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| A stronger hash | The forger computes that too. |
| A random salt in each file | Prevents the forgery, but a segment would still need a search for its last complete append. |
| Manifest entries for every kind | Two more syncs per file, and the loss of the manifest still needs a fallback that reads content. |
| **The length and the directory checksum in the name** | Chosen. The rename that commits a write commits its end. No byte of any file changes. |

A replacement then has another name than its predecessor, so one rename no longer does both jobs.

| Option for a replacement | Verdict |
| --- | --- |
| Rename over the old name, and then to the new one | A crash in between leaves the only checkpoint under a name that calls it corrupt. |
| Choose by content after a crash | Works for checkpoints by block, but not for a repaired segment, whose predecessor opens too. |
| **A generation in the name** | Chosen. The highest one counts, and recovery removes the others. |

The predecessor's removal is not synced, so a checkpoint takes two syncs as before. Instead, the directory is synced before a replacement is itself renamed or removed.

## The other formats

The archive's checkpoints had the same weakness: their version and checksum were their last 12 bytes. Their names cannot have the length, because competing uploads must collide.
They now start with their length, as do all objects that are read whole. The other formats were checked by reading, and needed no change.

| Format | Why no content can pass for its end |
| --- | --- |
| Logs | A scan starts at offset 0, and the checksums have the random salt in the segment's name. [losses-4](bug-losses-4-first-log-segment-accepts-forged-records.md) has the rule for segments of 0.3.0 and earlier. |
| Atomic files, such as `identity` | The length and the checksum are in a header at offset 0. |
| History objects and replacements | The preamble at offset 0 covers the directory, and that locates every page. |
| Tails | The name has the length of the directory at offset 0. |
| ID lists | They start with their counts, so a truncated one does not decode. |
| Snapshot messages | The transport frames them, and their checksum comes first. The receiver writes its own files. |

## The migration

Files of older releases get their ends by one rename each, when their shard opens. Rewriting them would need free space, and would not work for a backup of stopped nodes, which writes nothing.

- **With a manifest entry,** the recorded end is used.
- **A run without one** is read whole, and must consist of pages, fences and filters that agree. 0.4.0 read only its last 16 MiB.
  Rebuilding the runs would have deleted that check. But the index is the only record of the IDs of a lost archive object, and nodes could take no payment until they had read the archive.
- **A segment without one** needs a trailer before which every block is byte for byte the encoding of its own operations. 0.4.0 asked only that the blocks decode.

That last check alone was expected to end versions-1, and it does reject the forgery of that bug's test. But an *exact* forgery exists: a page of 36-byte rows can start with the complete
segment of 24-byte rows that the writer would produce. Such a file also results if the first trailer is real and the second is forged in a torn append, so its bytes cannot decide.
Its length mostly can. Those releases appended in writes of 1 MiB, so after a kill the file exceeds the real end by a multiple of that, or ends with the trailer of a longer name.
So an intact trailer at the very end of the file wins, unless an earlier one lies a multiple of 1 MiB before it.

A comparison of the bytes after each trailer with the next block in the log was considered. It needs a replay before the shard opens, and a caller who reads the feed can imitate those bytes too.

## Fuzzing

The target `history_file` now gives its input either a name with an end, or an older name. Its first run found an older defect: a block in a checkpoint whose header claimed no operations
made a lookup panic. Loading a block now compares that count with its pages.

## Cost

Each flush, segment merge and index run writes one file fewer, which saves two syncs. That was counted, not timed. The fix of [independent-2](bug-independent-2-foreign-history-pays-twice.md) takes them again. A replaced file costs one more unlink.

One node with two shards ran `contended` with 50% random IDs at 100,000/s, and was killed after 30 s. It then had 161 to 168 MB of history.
The figures are the node's CPU time until it served, in the `dev` profile, in one run each on a busy machine. `audit --from-block 1` passed after each.

| Written by | First start | Second start |
| --- | --- | --- |
| 0.1.0 | 1.19 s | 0.54 s |
| 0.2.0 | 1.19 s | 0.47 s |
| 0.3.0 | 1.13 s | 0.64 s |
| 0.4.0 | 0.53 s | 0.45 s |

## What remains

All of it concerns only data of older releases. It follows from reading the code, and from the tests of the exact forgery.

- An archive checkpoint of an older release has no length. The next checkpoint supersedes it.
- A file without a manifest entry that was already cut exactly at the end of a complete forgery is accepted, [unless a run and a segment then disagree](bug-storage-3-forged-trailer-pays-twice.md#older-files-that-end-at-a-forgery). For a full segment that a large one follows, a forged list of parts is enough, because it is not read whole.
- A segment with an exact forgery is ambiguous if it also has a torn append, or the distance of 1 MiB. It counts as corrupt, and is kept. Siblings repair it unless their copies are ambiguous too.
  The log then has the name to give it if the older release exited normally.

## Files of releases up to 0.4.0

Their names have no `VERSION`. A node renames each file when it first opens its shard. That needs no free space, and continues after a crash.

| Written by | The first start reads |
| --- | --- |
| 0.4.0 | The checkpoints, and `shard-N-manifest`, which it then deletes |
| 0.1.0 to 0.3.0 | The checkpoints, all index runs, and the segments that are not full or may have been growing. For 0.1.0 that is all history. |

A file whose end cannot be established keeps its name, and is [corrupt](../docs/operations.md#the-scrub). Stop a release up to 0.3.0 with SIGTERM if you can: a segment in which a
caller has forged a trailer is ambiguous after an interrupted append. If such a segment is ambiguous after a normal exit, the log has the name to give it.

## Names and origins in 0.5.0

`VERSION` is `GENERATION-LENGTH-CHECKSUM`, such as `0-8192-88454ea59a06c5b2`. A node reads a file's trailer only at that length, and requires that
directory checksum, so stored operations never pass for a file's end. A replacement has the next generation, and a start removes the lower ones.

A start quarantines each such file that `shard-N-own-files` omits, and the replica repairs it like a missing one. The file of another node has valid checksums, but can hide IDs.
If the list is missing or corrupt, or omits the checkpoint, the node uses the checkpoint's copy of it. With neither, it keeps only files that a release up to 0.4.0 has written. Those releases recorded no origin, so the first start after the upgrade trusts their files.
A node exits if its segments differ from its checkpoint in the last block that both cover, or from a block that it applies.
