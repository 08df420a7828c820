# upgrades-2: A node that starts empty at the upgrade keeps history without actors

Status: partly fixed

**Found by** the tester `upgrades`, a model, before the release of 0.6.0.

**How it showed.** After the migration, `audit` failed permanently for 6 to 8 of 12 shards with `node 3 has other outcomes than node 1`. No outcome differed.

**Cause.** Node 3 copied snapshots before their sources had [repaired their history](bug-history-1-checkpoint-drops-deferred-actors.md). Only a directory of disk format 3 ran that repair.

**Fix.** In a ledger that 0.5.0 has run, a snapshot transfer also begins the migration. The repair ends four blocks after the activation of rules 6.
Ignoring the actors of old blocks in `audit` was rejected, because the replicas would still answer differently.

**Cost.** After a snapshot, a node reads its local history of 0.5.0 again in the background, once per process and opened replica.

**What remains.** A crash within one tick of a snapshot that has only one response skips the repair. So does a restart before its end if the disk was full throughout.

**Test.** `node_that_starts_empty_repairs_the_history_of_its_snapshot`. It requires the repair to run; which sibling supplies the snapshot varies.
