# listed-3: A running cluster of which no node reaches the archive ignores a seal

Status: narrowed. The rest is open, and has no fix while payments survive an archive outage. Found by a model that read the code.

**How it shows.** An operator states with `--accept-loss-after` that the old cluster is stopped, but it runs, partitioned from its archive. Both ledgers spend the same money until one node reaches the archive.

**What is fixed.** [One node with the archive](bug-seals-10-leader-without-archive-ignores-seal.md) now suffices, and [a cluster that stood still](bug-seals-12-resumed-cluster-commits-after-its-seal.md) needs a head.

**Why the rest has no fix.** Take three runs. In A, the archive is down and nobody restores: the cluster must commit. In B, the cluster is destroyed: the restore must succeed.
In C, the cluster is partitioned from the archive and from the restore. It sees what it sees in A, so it commits. The restore sees what it sees in B, so it succeeds.
Only giving up A or B removes C. A lease gives up A: every archive outage longer than the lease halts all payments, and every restore waits that long.

A standstill is measured with the monotonic clock. So machines that are all suspended, with clocks that stop, count as running, and get only the 800 ms of one attempt.

**Test.** The expected failure `known_bug_running_cluster_without_its_archive_commits_nothing_after_a_seal`.
