# upgrades-2: A node that starts empty at the upgrade keeps history without actors

Status: fixed

**Found by** the tester `upgrades`, a model, before the release of 0.6.0.

**How it showed.** After the migration, `audit` failed permanently for 6 to 8 of 12 shards with `node 3 has other outcomes than node 1`. No outcome differed.

**Cause.** Node 3 copied snapshots before their sources had [repaired their history](bug-history-1-checkpoint-drops-deferred-actors.md). Only a directory of disk format 3 ran that repair.

**Fix.** In a ledger that 0.5.0 has run, a snapshot transfer also begins the migration. The repair ends four blocks after the activation of rules 6.
Ignoring the actors of old blocks in `audit` was rejected, because the replicas would still answer differently.

**Cost.** After a snapshot, a node reads its local history of 0.5.0 again in the background, once per process and opened replica.

**The remainder.** The next tick wrote the file that records the migration, so a crash just after a short snapshot, or a full disk, skipped the repair.
The node now writes it before it requests the first chunk. On a full disk, the transfer fails and is retried.

**Tests.** `migration_is_durable_before_a_snapshot_of_a_ledger_of_0_5_0_is_installed` and `node_that_starts_empty_repairs_the_history_of_its_snapshot`. The second requires the repair to run; which sibling supplies the snapshot varies.
