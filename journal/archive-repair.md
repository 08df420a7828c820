# Corrupt and lost archive objects

**Problem.** The simulator restored every object at the end of its faults, which hid four defects.

1. Only one replica read an object whole before a deletion. After a bit flip it alone kept the blocks, and its next snapshot or move dropped them.
2. With random IDs, one lost object kept every new replica from completing its index.
3. A new ID needed the archive if it fell into a deleted block's dense range: one of a caller whose clock was ahead, or a recent one.
4. Deletion counted only segments, so history in checkpoints kept a small disk full.

## When a replica may drop a block

| Path | Choice | Rejected |
| --- | --- | --- |
| Deletion | Every replica reads the objects whole. | One reader: the other two then depend on its disk. |
| Snapshot | Superseded segments are renamed, and deleted later by the normal rule. | Verifying before the import: a lagging replica could not vote during an outage. Keeping the names: if the catalog is lost, recovery would pair them with an index of another encoding, and call an old ID new. |
| A move of a node that was down | It applies its log and writes a checkpoint before it verifies. | Only its segments: the log had up to 20 minutes of blocks. Keeping the log: an archive outage would stop its recycling. Applying it from the history's end: segments extend beyond the checkpoint, so the ledger rejected those effects. |
| Move | The destination tells the source where its catalog ends, and reports to the sequencer once the source has verified that far, or has been silent for 5 s. The source verifies before its removal in any case. | Only the latter: a removed node stops when its last move ends. Verification by the destination: it does not know which blocks the source has. Verifying everything: without local deletion, each move would read a shard's whole archive. |

## Repairing a gap

The hash of an object covers its boundaries and its encoding. In a gap of several objects the inner boundaries are lost.

| Option | Verdict |
| --- | --- |
| Search the boundaries | About 50 candidates per object, and only the last hash confirms them all. |
| Derive them from the period | `backup create` and the existing objects have other boundaries. |
| Keep a list of objects on each replica | Does not help existing archives, another encoding, or a replica with half an object. That replica could then never delete or move. |
| Other objects under the same names | An operator who restores some originals creates overlaps, and every failed read lists a directory of 8,640 names per day. |
| Replacements in a directory of their own, named by both ends | Chosen. The listing is small, a name determines the content, and a repair always succeeds. They are outside the hash chain, so only their checksums and the lineage in their name protect them. |

An exact rewrite is still tried first. A lookup searches all outliers of a replacement, and an index takes all its IDs, because the catalog does not describe its encoding.

## A lost object

Its outliers can have any value. Assuming that they are older than its blocks would let time-ordered IDs go on, but pay a future-dated ID twice, and
still stop all random IDs. Siblings know the keys from their index, so they publish those in the archive. A peer message was rejected: extracting them scans whole runs, and the
list must outlive the disks. The list also has its writer's dense ranges, which the reader adds to its catalog entry, because an ID that was dense for the writer is not in its index.

## New IDs in deleted ranges

| Option | Verdict |
| --- | --- |
| Make future IDs outliers | Does not help delayed IDs or existing blocks, and costs 15 bytes per ID forever. |
| Keep two minutes of blocks | Breaks the byte limit, and a clock that is a day ahead keeps a day. |
| Keep the blocks' own filters | Their false positives would still wait for the archive. |
| A file of 40-bit hashes per catalog entry, while its ranges are near the present | Chosen. It is derived data, so new replicas and upgraded nodes build it from the archive. With over two minutes of local history there is none. |

## What the simulator found

Runs now corrupt or remove recorded objects for good. A monitor fails a run in which a node drops a block that the archive lacks. At the end, nodes must have repaired every
block that a replica has. Only then are the other objects put back, because the audit needs every outcome.

- A replacement ended within an object that was later restored, and no reader looked for an original that starts earlier.
- A test of the full disk showed that spare log files kept their space while the node was within its reserve.

80,000 seeds with `--archive-loss` had about 140,000 corruptions and removals, and nine failures:

| Seeds | Cause |
| --- | --- |
| 25206, 27377, 31743, 61805, 84262 | Defects in reading a chain that has replacements, such as skipping blocks of an object in which a replacement ends. |
| 55197 | After a snapshot transfer timed out, the replica chose the same source again. |
| 16603, 64717, 84202 | Two faults of the simulator cancelled each other. |

## A stale upload under a lost object's name

A further 107,500 seeds had two failures of one kind. A recorded object was lost, and a writer that had missed the record created another version under its name.
No block was lost, but a restore would have failed.

| Seed | The stale object | Effect |
| --- | --- | --- |
| 2311825 | Ended within the next object | The reader found no object that starts after it. |
| 37042 | Had blocks 1 to 19, in place of 1 to 12 and 13 to 19 | The reader preferred it to the replacement, and the next object did not continue its hash. |

| Option | Verdict |
| --- | --- |
| Prevent the upload | A create-only write cannot also test the sequencer's state, and a request can be delayed for any time. |
| Delete the stale object | Nodes need not have that permission, and the upload can arrive after the repair. |
| Look into the original that follows a replacement | The first fix. It covered only 2311825. |
| Go back one link after a failure | The reader has already yielded that link's blocks, or cataloged its hash. |
| A reader without a catalog prefers a replacement | Chosen. It costs one listing of `repairs/` per shard and walk, and no request per object. |

A replica still reads the original first: its catalog, or the successor, gives the expected hash, so a healthy lookup lists nothing.

Until that replacement exists, the object counts as corrupt (seed 3100109): the archive alone cannot tell it from the object of a forked ledger. The chain breaks after it,
not at it, so the audit has the links on both sides of a break checked.

## An outdated copy

A copy has the marker. If it took the archive's place for a while, nodes recorded objects that only the copy had, and deleted their blocks.

| Option | Verdict |
| --- | --- |
| Require each shard's last object | Its name is not in the sequencer's state, and one lost object would stop the archive instead of being repaired. |
| A block number in the marker | Concurrent overwrites can lower it. |
| A create-only marker per 64 blocks, before the vote | Chosen. The sequencer's state gives the expected name, so a step costs two more reads, and no listing. |

A copy from within the last 64 blocks passes. So does one without any such marker, because that is also an upgraded or an emptied archive.

## Repairs and declarations in 0.5.0

When a read, a deletion, a move or the scrub finds a missing or corrupt object, or one with an unreadable sector, any replica that still has its blocks writes them again.
It needs permission to overwrite objects. If it cannot reproduce the same bytes, as for several consecutive objects, it writes a *replacement*
below `ID/repairs/`. Never delete those: the original name then stays missing.

The command refuses if the archive has one of those blocks, or unless every replica of the shard reports them as lost. So start all nodes first.
If a node or the cluster is gone for good, pass `--cluster-lost`. The command then asks no node, and accepts only blocks that a later object or a restore point shows to have been archived.
It changes no outcome, and the object can still be put back later. A restore reads every intact object, also in a declared range.
A [backup of stopped nodes](../docs/backup.md#back-up-stopped-nodes) repeats the declaration and keeps its IDs in use, but the object cannot be put back into that backup.

Replicas know the IDs of a lost object from their index, and save them in the archive for new replicas. If every such index is lost too,
the object may hold any ID, so the shard decides nothing. The command then requires `--ids FILE`: CSV with the columns `id` and `block`, such as a saved
`export payments`. It accepts the file only if the IDs of the lost blocks match the count and the hash that the nodes stored below `ID/id-digests/`.
