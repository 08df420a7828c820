# Backup and restore

## Problem

Nothing could read a surviving replica, and moving balances to a new cluster by export and import paid old IDs again.
A backup needs every account at one block, and every outcome through that block.

Outcomes are stored by payment ID and accounts by account ID. So no shard's history alone gives its accounts.

## Checkpoints

| Option | Cost | Result |
| --- | --- | --- |
| A cut orders a checkpoint of all shards at one block | A field in the cut, a hook in execution and in catch-up, a takeover rule, and a block in which every shard encodes at once | The first design. Not built. |
| One process pins a block and scans all accounts | All accounts pass through one machine, while before-images grow | Not built |
| **Each shard's ordinary checkpoint, at its own block** | One comparison per replayed leg | Chosen |

A restore replays outcomes in any case, from the checkpoint to the last archived block. It can as well skip, per account, those
that the account's checkpoint already has. Then the node needs no new state: a thread copies files that exist, and that are at or
below the watermark. A missing checkpoint means block 0, so checkpoints are only an optimisation.

A checkpoint is uploaded once the shard's log has grown by 8 times its size, and by 16 MiB. A timer would upload
40M accounts again and again for an idle ledger. In the run below, checkpoints were 230 MB beside 3.3 GB of history.

### The order of updates

Balance changes commute, but two limit updates of one account in one block do not. History groups a block's operations into pages by hash, and
so loses their order. Rules version 2 therefore applies a shard's updates in the order of their IDs. Callers could not rely on the order before,
because updates with different IDs mostly reach different shards.

Blocks of rules version 1 keep the problem, and so do blocks that were restored into another shard count. The replay fails if such an order
affects the result. The first version published a restored ledger's restore point before its checkpoints, and the test of a second restore hit
exactly that error. Now the first point waits for a later checkpoint of every shard, which an upgraded node writes at once.

## Who computes the accounts

One coordinator would read the outcomes once, but needs memory for all accounts, and a place to put its results. Instead, every node reads all
shards' outcomes since its checkpoints, and keeps those of its own accounts. That multiplies the downloads by the node count, but needs no protocol
and no write access. Shards are replayed one after another, because a merge by block would hold one object of up to 32 MiB per shard.
A credit can therefore precede its account's creation, and waits in a map.

Shards are ranges of a hash, so a new shard overlaps few old ones. Another shard count costs about 30 lines.

## Copying or inheriting history

Copying makes the new ledger independent of the old objects. But a cluster that deletes local history may have far more history than disk.
It keeps the old objects instead: its catalog names them, and its own chain continues from the last object that ends at or before the restored block.
The hash chain thus spans lineages. Only a cluster with a local limit does this, because only its operator has accepted the archive as the only copy.

## Block numbers

Nobody knows how far the lost cluster came. Cuts fall on multiples of the block interval, so its last known cut and the time since then bound that.
The base adds an hour for clock error, and is rounded up to a million, so that a repeated restore gets the same plan.

## Measurements

One machine with 32 cores and a load average of 60 to 70 from other work; all files on tmpfs, so without network or disk time.
The ledger had 40M accounts, made by 80M operations, and then 20M payments of `peak`. One run each.

| Step | Wall time | CPU time per node |
| --- | --- | --- |
| Age of the newest restorable block, sampled every 4 s during that load | at most 11.2 s | |
| `backup create` | 0.9 s | |
| Offline backup of the one node | 7.6 s | 15 s |
| Restore of that backup into 1 node | 27 s | 51 s |
| Restore of the continuous backup into 6 nodes, copying; replay from about block 216 of 1,146 | 86 s | 43 to 53 s |

The sorted export of all 40M accounts had the origin's checksum after the last restore.

A second ledger of 40M accounts ran on 3 nodes with `local_history_mib = 256`. All were killed under `peak` at 300,000/s, just after
block 605, with 89M operations committed. A restore into 6 nodes ended at block 555, 10 s earlier, and passed `audit`. It inherited
the history, and took 34 s, 25 to 34 s of CPU time and 1.2 GB of memory per node. Node 1 then had 194 MB of files.

## Assumptions about the object store

| Assumption | Check |
| --- | --- |
| A create-only write has one winner | S3 documents `If-None-Match: *`, with 412 for an existing key and 409 for a race. The library retries 409. Eight concurrent writers are tested on a directory and on MinIO. |
| A retry can meet its own first attempt | So an existing object with equal content counts as success. |
| A listing has every finished write | S3 documents that since 2020. On another store, a late listing selects an earlier restore point or checkpoint, or reports a missing object. |
| Listings are paged, and unsorted in a directory | The crate sorts them. 1,010 objects are tested on MinIO. |
| No multipart upload is needed | One `PutObject` takes 5 GB. History objects have about 32 MiB, and a checkpoint far less than that limit. |
| Retries end | The library's default is 3 minutes. It is 10 s here, so that an outage is reported; callers retry. |
| No request goes to an unexpected host | Without keys, the library asks the instance metadata service. The URL must opt in to that. |

Nothing was run against Amazon's own service.

## The design in 0.5.0

- **Backup.** Replicas copy their checkpoints to the archive, and the sequencer's leader writes down how far history is
  archived. It also [audits](backup-audit.md) the chains, and calls a block restorable only up to their first break. Before a restored ledger is founded, each node computes its shards from those checkpoints and all later outcomes.
  Founding requires that all nodes have completed the same plan.
- **Tails.** One replica of each shard writes its verified blocks to the archive at once, in one object per node. A restore applies them
  through the last block that every shard has, and resubmits nothing ([why](tails.md)).
- **Heads.** A new generation serves only after its leader has succeeded the archive's newest head. A seal or a foreign head ends the ledger by a log entry,
  which a deposed leader cannot commit ([why](heads-and-seals.md)).
