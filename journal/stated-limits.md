# Which stated limits break a promise?

The manual states these limits. Each is compared with the five promises of the brief: saved payments survive any *minority* of replicas, limits and supply hold,
an ID applies at most once, a read is of one recent block, and partitions and pauses never fork the ledger. A model made this review.

| Limit | Can it lose data? | Does it break a promise? |
| --- | --- | --- |
| A majority that starts from old disks forks the ledger. | Yes | No. A rolled-back disk is a lost replica, and the promise covers a minority. |
| A restore loses the outcomes after its block. | Yes | No. It follows the loss of a majority. |
| A restore does not fence the old cluster. | Both can spend the same money. | No. The operator founds a second ledger, with another lineage. |
| The IDs of an archive object without any copy get no outcome. | Yes, history | Only with `local_history_mib`; see below. |
| The scrub takes a week per TB. | Only if a majority is corrupt meanwhile | No. A corrupt replica is a failed one, and one is repaired from the others. |
| Only the accepting replica searches old history for an ID. | It can pay twice. | Only on a machine that computes wrongly; see below. |
| A role covers all accounts, certificates do not expire, and the archive is not encrypted. | No | No. They are missing features. |

## Old disks

Two old disks and an absent third node have the same bytes as a ledger that stopped at that time, so no rule on those two can refuse them. What reachable nodes know is used:
recovery waits for every voter, and [for running non-voters](bug-leads-3-recovery-outruns-newer-non-voter.md), and refuses a log that ends before any of their blocks.
Only a counter outside the nodes, which cannot be rolled back, would close the rest.

## Restores

A backup that had every confirmed block would put the archive into each commit, so its outage would stop payments. A saved feed and `backup replay` recover the later outcomes, and a
restored ledger [stays locked](bug-known-7-retry-before-replay-refunds-twice.md) until then, so no retry applies twice.

A restore cannot tell a lost cluster from one behind a partition, and has no path to it. Fencing through the archive would need the old cluster to stop whenever it cannot read the archive, and
a restore to write to it. The manual promises the opposite of both. Clients never follow another lineage, so no caller mixes the two.

## Lost archive objects

By default, every replica keeps all history, and rewrites a lost object. With `local_history_mib`, the operator makes the archive the only store of old blocks, and its replication is then the
archive's. After such a loss, either answer for an ID of those blocks could be wrong: "new" can pay twice, and "refused" can contradict a commit. No outcome is the only safe result.

## The ID check

Every read of history is checksummed, a failed read never makes an ID new, and history that does not cover its blocks [is corrupt](bug-storage-3-forged-trailer-pays-twice.md).
So disk faults, crashes and partitions, which the promises cover, cannot make that search miss an ID. A wrong result needs wrong memory or a wrong CPU, as [known-3](bug-known-3-tied-replicas-answer.md) does.

The alternative was built first: until disk format 2, every replica searched all history. One batch of old IDs then [stopped all commits for 4.1 s](id-check.md), and one corrupt page halted the ledger.
Every replica still searches for a sample, and `audit --from-block` checks a range in full.
