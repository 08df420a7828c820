# Heads and seals

## Problem

Nothing decided which running copy of a cluster owns a lineage. On 0.4.0:

- A restored ledger and its original spent the same 100 units, on one archive, and both stayed `healthy`.
- A majority of old disks spent 100 units again, although the archive had the first payment.
- A disk snapshot that ran for 25 s left checkpoints which the original's restore loaded ([safety-3](bug-safety-3-restore-loads-foreign-checkpoint.md)).
- An incomplete copy of the archive received objects, and nodes deleted those blocks ([known-1](bug-known-1-outdated-archive-copy-accepted.md)).

## Design

The archive is the only state outside the cluster's disks, and it has a create-only write. Once per second, the leader lists `ID/heads/`, reads the newest head,
creates its successor and lists again. A head has a committed log position, the assets, the ends of the history chains and the confirmed checkpoints.

| The newest head | The leader |
| --- | --- |
| Has a position that the log or its ancestry has | Writes the next one, and records its number in the log. |
| Has a seal, or any other position | Proposes `EndLedger`. No cut can follow that entry. |
| Is older than the recorded number | Reports an outdated copy, and writes nothing. |
| Is corrupt and not its own | Proposes `RequireHead`, and cuts nothing until it has written a head. |
| Cannot be read | Reports the error, goes on cutting, and hands over if another voter can read it. |

- **No false end.** A deposed leader also sees a head that its log lacks. But that head shows a commit of a later term, which preceded the proposal, so Raft
  never commits the proposal. An ambiguous or late write has a committed position, which every successor has. So heads need no writer identity.
- **Pruning.** The last 32 heads stay. A stale leader lists first, and so writes nothing. One that stalls for over 32 s between its listing and its write creates a
  pruned name. The second listing shows that, no reader uses that head, and the next pruning deletes it.
- **Pauses.** A cut needs an attempt that started within 2 s, and that has ended or is 800 ms old. Measuring from its end would accept an attempt that a pause had interrupted.
  With a timeout of 1 s, an archive that hangs would leave no margin between one attempt's expiry and the next one's timeout.
- **Standstill.** A restore cannot tell a pause from a stop. So a leader that was not polled for 5 s cuts only after it has written a head, and so does a new leader that has started or had no push for 5 s,
  unless a barrier or a cut has since confirmed that the cluster runs ([heads-6](bug-heads-6-long-blocks-hide-pause-from-new-leader.md)). If the first attempt fails or times out, it proposes `RequireHead`, which leads to the same wait as a recovery.
- **Probes.** Every other node reads the newest head every 5 s, and every second once no head has been recorded for 2 s. It reports a seal, whose end the leader commits.
  It never judges another head, because its state may lag. A probe that passes the leader's own checks within 2 s makes a voter eligible as a successor.
  A probe only reads, so a node that has failed as the leader is not eligible for 30 s.
- **Recovery.** A new generation delivers no update to any node until its leader has *written* a head. Two copies that only read the head would both pass.
  Restarted nodes therefore open no replica, answer nothing and upload nothing.
- **Tails.** A head is up to 1 s old. A snapshot from after the newest head has its position, and on real processes it spent 100 units a second time. So a recovered leader
  also lists the tails, and ends the ledger if one has a later block than its log.
- **Upgrade.** An archive of 0.4.0 has neither heads nor tails. Old disks of 0.4.0 that started under 0.5.0 spent 100 units again, stayed `healthy`, and their first head fenced the current disks.
  Without a head, the leader now lists the restore points too. With one it does not, because that listing grows by a name per hour.
- **Waiver.** Old disks ran after `archive declare-gone`, and the archive returned. A node wrote a tail before the leader's next attempt ended the ledger. A restore joined
  that tail to the original's blocks, and failed only because an account was overdrawn. The tail also fenced the current disks. A waived cluster now uploads nothing before its next head.
- **Corrupt seal.** One byte appended to a seal let a second restore through, and both ledgers spent the same 100 units. A corrupt newest head now refuses every restore but a rehearsal.
  The cost is a decision by the operator if it was a plain head. Writing each seal twice would avoid that, but fails silently if both are corrupt.
- **Watch.** A snapshot that started within a second of its creation took the next head, and the running original was fenced. That is safe, but a copy must not stop
  production. A recovered leader now succeeds only a head that has stayed the newest for 2 s. The original's next head has a position that the copy lacks.
  Safety does not depend on the watch: the create-only write still decides.
- **Restore.** It observes the heads before it chooses its block, watches them and the tails for 10 s while the nodes restore, and writes the seal last. It seals every lineage
  of the archive that restores connect to the restored one, because a second restore of one backup is a fork too. A rehearsal connects nothing. Each node reads the seals before it founds the ledger.
- **Second restore.** A seal names the new cluster, and a head names its own. If no head of the archive has the cluster of the newest seal, no seal can reach that
  cluster, and the restore is refused. A first version only warned, and both ledgers committed. The same cluster may repeat its restore, because `bootstrap` founds
  one ledger per deployment. A backup of stopped nodes has no heads, so its seal is head 1.
- **`backup seal`** makes all later cuts empty. Four more blocks decide the deferred payments, and the leader writes the seal once its audit has passed the last of them.

## Options

| Option | Why not |
| --- | --- |
| A lease of 2 to 5 minutes, renewed by each head | It fences a cluster that cannot reach its archive, but every longer archive outage halts payments. |
| Stop the process at a foreign head | A deposed leader would stop a healthy node, and a restart would forget the end. |
| Check the head in the recovery plan | Only the coordinator could accept the operator's statement, and nothing would be durable. A leader has both for free. |
| Never prune, or leave empty objects | 86,400 objects per day, and a listing finds the newest last. |
| Name the tails in the head | The head is up to 1 s older than a tail, which breaks the bound of 2 s on a restore's loss. Tails describe themselves, and a fenced copy writes none. |
| Skip the watch if the newest head's time is old | It saves 2 s after a long stop, but a wrong clock would decide, and block time stands still while a leader cannot cut. |
| Refuse every second restore, without `--abandon-cluster` | A restored cluster that is lost before its first backup would make the only backup unusable. |
| Revoke a seal whose restore has failed | The command cannot know that no node has received its founding permit. |
| Answer reads after `backup seal` | Its balances are wrong once the successor commits, and the sealed cluster cannot know when. |
| A sibling downloads each checkpoint to confirm it | Replicas write checkpoints at different blocks, so it would still need its own digest of that block. Comparing that with the digest which the uploader computed from the bytes needs no transfer. |

## Cost

- Per second: two listings, two reads, one write and one deletion, and one log entry that shares a cut. Their CPU time is not measured.
- A new leader cuts after one attempt, which takes at most 800 ms. A restore of an unsealed ledger takes at least 10 s.
- A restart without a quorum needs the archive, or an operator. The watch adds 2 s to it.
- Three nodes committed 1,000 operations per second through an archive outage of 602 s, with a p99 of 272 ms, and the backup was current 5 s after its end.
- A replica keeps 16 bytes per changed block for 20 minutes, and an uploader decodes each checkpoint once.

## What remains

- Without an archive, no fork can be detected.
- Disk copies that have the newest tail's block [pass](bug-listed-5-old-disks-without-a-newer-archive.md). That is under 1 s, or the length of an archive outage.
- A live cluster of which no node reaches the archive [commits until one does](bug-listed-3-cluster-without-its-archive-ignores-seal.md). `--accept-loss-after` is the operator's statement that no such cluster exists.
- A restore [seals only the archive that it reads](bug-listed-4-restore-from-a-copy-fences-nothing.md). It cannot see a restore from a copy of that archive or one by an earlier release, or fence a cluster of an earlier release before its upgrade.
- A copy takes the lineage if the original writes no head during the watch, as when it is stopped. The original is then fenced.

## Details in 0.5.0

An archive outage does not halt a running cluster. But after a restart of all nodes, or any other loss of the sequencer's quorum, the cluster serves only once it has written a head.
It first checks that no tail has a block that its disks lack, and watches for 2 s that no other head appears. So a disk snapshot of a running cluster is fenced, and the original goes on.
If the archive is gone, and the disks are the current ones, `mergeledger archive declare-gone` or [`backup recreate`](../docs/backup.md#start-a-lost-archive-again) ends that wait.
The cluster then commits, but uploads nothing until it has written a head.

If several backups of the ledger reach the block, the restore first reads them whole, until one is intact.

If the checkpoints have a wrong supply, the restore repeats itself with the supply of all history. So that error needs declared losses, and no block after them is then reported as restorable.

| Name below the URL | Content |
| --- | --- |
| `ID/history/SHARD/BLOCK` | The shard's operations and outcomes from that block on. **Never delete one.** |
| `ID/id-digests/SHARD/` | One empty object per history object, whose name has the count and a hash of its IDs. A [loss declaration](../docs/archive.md#lost-objects) with `--ids` needs them. |
| `ID/repairs/SHARD/` | [Replacements](../docs/archive.md#repairs) of history objects, the IDs and declarations of lost ones, and the audit requests of `backup verify` |
| `ID/archive-marker` | Nodes write to the archive only while it exists. A restore does not need it. |
| `ID/heads/NUMBER` | The last 32 [heads](../docs/backup.md#one-copy-owns-a-ledger). **Never delete the newest.** |
| `ID/verified/` | One empty object per verified version of an object over 256 KiB. If one is deleted, an audit may read that object again. |
| `ID/tails/BLOCK-NODE-NONCE-BYTES` | One node's newest blocks, through `BLOCK`, and new assets. A stopped ledger's last blocks are only here. |
| `ID/backup/points/BLOCK-TIME` | The assets, and how far each shard's history is verified |
| `ID/backup/checkpoints/SHARD/BLOCK` | The shard's accounts at that block. A restore loads only those that a second replica has confirmed. Older ones may be deleted; that only slows a restore of an old block. |
| `ID/backup/audit` | What the audits have verified. It may be deleted. |
