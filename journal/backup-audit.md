# A restorable block that is restorable

## Problem

A restore point said how far two replicas had once verified each chain. After one history object was deleted, or the whole archive
was emptied and its marker recreated, `backup create` still succeeded, and the restore failed. A lost archive could not be started again.

## Finding a break

With 60 shards and one object per 10 s, history grows by 518,400 objects a day. The costs are computed from that, per day of history.

| Option | Cost | Result |
| --- | --- | --- |
| Rely on the scrub | None | It reads 0.5 MiB/s per node, and pauses for an hour. Kept for corruption that no listing shows. |
| `backup create` reads everything | All bytes, through a machine that may have no access | This is `backup verify`. |
| Read every object's directory | 1,036,800 requests | Done once per object |
| Count the objects in the sequencer | 519 listing requests | Existing chains have no count, and a count misses an overwrite. |
| **Compare listings with a digest per 256 objects** | 519 listing requests | Chosen |

The digest covers names and versions. A span whose digest differs is followed again, and its unverified versions are read whole.
The digests are in the archive, because a new leader would otherwise read all directories again.

Only the leader audits. Replicas could share the listings, but the restorable block would then be unknown while a node is down.

## Which version was verified

The audit first read only the directory of an object over 256 KiB, unless the object was newer than its successor or its span. That was a wrong
guess. On 16 machines, 16 bytes of a shard's newest object were overwritten before its successor existed. Nothing noticed for 7 minutes,
`backup create` succeeded, and the restore failed. No block was lost, because a deletion reads the whole object first.

| Option | Result |
| --- | --- |
| The leader reads every new object | One node would read the history of the whole cluster. |
| The verifier checks the predecessor again with each successor | It forgets the version in a restart, and the order of times says nothing in a copied archive. |
| The ETag as a content hash | A directory has none, and S3 does not promise an MD5 for every encryption. |
| The version in the vote | The sequencer's state would grow with each object until the audit. |
| **A marker object whose name has the version** | Chosen. Per large object: three `HEAD` requests and one empty `PUT`. |

The verifier gets the version before and after its read. A checkpoint's uploader reads it back for the same purpose; periodic audits used to skip large checkpoints.
A missing marker only costs a read, so nodes of 0.2.0 and failed requests need no special case. The price is one paced read of an older archive.

Three nodes archived 20,000 payments/s to MinIO, and the newest object (2.7 MB) was overwritten 1 s after it appeared. One run each. Without markers, it was still corrupt and
called restorable after 35 s. With them, it was repaired after 10 s.

## A lost archive

A new chain under a new name was the first plan. Every catalog entry and cursor names the old one, and the sequencer's state cannot
gain a field: a Raft snapshot is postcard, which a trial field in `Origin` showed by aborting two voters. So the chain stays, and
replicas fill its gaps with replacements.

Blocks that every replica had deleted stay lost. A restore that skipped them would make their IDs new again. It therefore inherits the history,
and gives each gap a catalog entry from the replicas' ID lists. Balances come from checkpoints after the last lost block, which nodes then write at once.

## Timeouts

`object_store` limits a whole request to 30 s. Its read timeout is no substitute: in `reqwest` it also runs while the request's body is sent.
A multipart upload only moves the limit to each part. So the crate has its own HTTP service, which restarts its timer with each
chunk. A directory has its own backend for the same reason, with a thread per request.

Three nodes archived one shard with 2M random IDs to MinIO, through a proxy that limited them to 20 Mbit/s in total. One run each.

| Timeout | Result |
| --- | --- |
| Per request | Nothing was archived after 90 s |
| Per chunk | `backup create` returned after 97 s |

That service also filters listings. The library fails a whole listing for one key with `//` or a control character, and reports the
directory marker `NAME/` as the object `NAME`.

## Corruption that changes no listing

A bit flip keeps an object's size and modification time, so `backup create` called such an archive restorable. Reading everything takes hours per TB, and
reading in every audit would only repeat the scrub, on the leader. So a requested audit read unchanged objects for 5 s. 0.4.0 [read all of them](bug-known-6-audit-misses-silent-corruption.md),
which took 78 s for 1.9 GiB with nothing new, and would take 12 core-hours per day of history. Since the scrub bounds the age of each object's last read, a request reads the unverified objects
and the newest 64 MiB. Reading everything since the previous request was the other option. It would repeat the read of the verifying replica, at 12 core-hours for each daily backup.
0.6.0 reads the rest [between the audits](bug-known-6-audit-misses-silent-corruption.md#the-fix-in-060).
A finding marks its span, and every audit then reads that link until it is intact.

`backup verify` may run without a cluster, so it reports a finding through the archive. Its `.audit` object below `repairs/` changes the span's digest, and a link with such an object is read whole.

## Two failures that did not repeat

`restore_chains` once read no restorable block from `status` on an overloaded machine, and `backup recreate --declare-lost` once failed in a random run.
Six chains and three recreation tests passed on three cores that also ran the simulator.
By the code, `status` has no block if the leader answers late, or has not finished its first audit. Neither is a wrong answer, so the chain test now waits for a block.

## The audit in 0.5.0

The sequencer's leader *audits* the archive: it lists all objects, and reads those whose current version no node has verified. A version is
the size with the ETag or, in a directory, the modification time. The restorable block ends
before the first missing or corrupt one, until a replica has [repaired](../docs/archive.md#repairs) it. Of a tail, the leader reads only the directory. The pause between audits is 0.25 s per shard and
1 s per 1,000 objects, and at least 8 s. The audit of `backup create` also reads the checkpoints again, and each shard's newest objects that fit its share of 64 MiB, which may be none,
and the restorable block does not rise meanwhile. **In other history, only the [scrub](../docs/archive.md#verification-age) and `backup verify` find corruption that keeps the version.**
The scrub reads only history, so one audit per hour reads the newest checkpoints again.
If `backup verify` may write to the archive, the next audit then has that history object repaired.
