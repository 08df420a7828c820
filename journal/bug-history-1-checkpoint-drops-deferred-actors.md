# history-1: A checkpoint drops the actors of deferred payments

Status: fixed, except for the cases under Limits

**Found by** the tester `history`, a model, in 0.5.0.

**How it showed.** All nodes were stopped within a few blocks of a checkpoint with deferred payments. Each then exited as diverged, marked its directory, and refused every later start.
After a restart of one node, its history lacked `actor` for those payments. `audit` failed, its archive objects were rejected, restores ended at the first tails that differed, and a snapshot comparison marked a correct node.

**Cause.** The checkpoint copied the queue with `iter_operations`, which omits actors, but the state digest covers them. The simulator's clients had no recorded certificate, so no operation had an actor there.

## Fix

- A checkpoint of disk format 4 has the actors. The checkpoint, the digest, the effects, the rewind and the restore each destructure `LedgerState` without `..`, and a snapshot is a checkpoint.
- The simulator's clients have recorded certificates, three of them with namespaces, and two of those with ranges. It compares states with their checkpoints field by field, and checks each stored actor.

| Damage by 0.5.0 | Recovery |
| --- | --- |
| A checkpoint without actors | The log has the blocks that deferred the payments. If it does not, the node searches for actors that give the committed digest. Until one succeeds, or the payments are decided, the replica neither matches nor executes. |
| A divergence mark | The node opens only the marked shard, repeats every check, and removes the mark once that shard has matched a committed digest. A new mark is final. |
| History without actors | Each replica reads its history once, and takes missing actors from siblings whose copy is otherwise equal. |
| Objects, tails and snapshots that differ only there | They count as equal. Two different actors still differ. |

**Rejected,** by reasoning alone.

| Option | Reason |
| --- | --- |
| Remove a mark if the checkpoint has deferred payments | A really diverged directory can have them too, and the marks of snapshot comparisons have none. |
| Check the mark before the node starts | Only voters store committed digests, and the cluster may have moved on. |
| Treat a block without an actor as corrupt | Certificates of 0.1.0 have none, so no replica could serve such a block. |

**What failed.** The first search went from one credential straight to all combinations, and did not solve the fixture, whose payments have two.

**Tests.** `lost_actors` in the `formats` test opens three clusters that 0.5.0 has damaged. `deferred_actors` in the executor's tests covers the search. The simulator finds the planted bug `CheckpointOmitsActors`.

**Cost.** One to five bytes per deferred payment in a checkpoint. After the upgrade, each replica reads its local history of 0.5.0 once in the background, and starts again after a restart before the end.
It fetches each block with an operation that has no actor from every sibling. That was not timed.

## Limits

- An archive object or a tail that a damaged replica has written keeps its missing actors, and so does a restore from it. So does history if every replica lacks the actor. Outcomes are not affected.
- The search hashes at most 2^24 operations. It covers one credential for any number of lost payments, two credentials for about 15, and more for fewer. If a majority also lacks the log of the four blocks before such a checkpoint,
  and the ledger stopped within three blocks after it, the shard waits, and `status` says so. Nodes keep 1 GiB of log, unless their disks are nearly full. Fetching those blocks from a sibling was not built.
