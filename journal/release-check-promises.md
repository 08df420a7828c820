# Independent check of 0.6.0 (tester `final`, a model)

The record harness of 0.5.0 was extended by account ranges, revocations and expiries of credentials, the libraries for Go, TypeScript and Python, HTTP/2, power losses,
upgrades in mid-run, restores that replace the cluster, loss declarations, jumps of all clocks, and a load of twice the measured capacity.
All runs used eight cores of a machine whose load average was 100 to 300.

## Runs

| Commit | Passing runs | What |
| --- | --- | --- |
| 069100bb | 8 | Fixed variants; one with jumps of all clocks by up to days; one of 420 s with a history cache of 1 MiB |
| 069100bb | 29 | Random variants: 3 to 6 nodes, 3 or 5 rows, 3 to 60 shards, 1 to 4 workers, blocks of 20 to 200 ms |
| 7d937b3b | 15 | Each of the twelve variants |
| 38c08003 | 13 | Each of the twelve variants |

Before the last row, the runs had about 13 million recorded submissions in about 430 episodes of overlapping faults. The runs include:

- 12 upgrades from 0.5.0: 3 after SIGTERM, 5 after SIGKILL and 4 after a power loss, the last two kinds with crashes during the first starts.
- 25 restores that replaced the cluster: 9 sealed, 12 after the loss of all nodes, and 4 from stopped nodes. An unsealed one lost at most the last 0.71 s.
- About 280 power losses of a node's disk, of which about 120 dropped unflushed writes, and 7 crashes of all nodes with a loss declaration.
- Overloads with all nodes on one core, at twice the capacity that the run had measured (typically 70,000 to 150,000 payments/s). In three runs the measurement was far too low, because it began before the generator was ready. It now waits for that.

## Results

No lost, doubled or overspent payment, stale or inconsistent read, leak beyond a range, answer after a revocation, or failed recovery showed.

One wrong reason showed (final-1, also in 0.5.0): a denied refund of the namespace's own capture gets `payment_not_found`, although a lookup returns that capture. The harness counts it, and does not fail on it.

Seven further runs failed because of the harness, which was then corrected:

- It omitted `--lineage` in a second restore, and reused an added node's ID in a restore.
- It did not permit `replayed` after a library's own retry, `leg` beside a hidden release, a denial for the invalid payee of a payment with several legs,
  other partitions after a change of the shard count, or 0.5.0's lookup of a bare UUID in `global`.
- It took two updates of one block, an offset and the first period limit, to commute. They apply one by one, so the clients no longer send such pairs.

At 38c08003, five more runs failed when all twelve variants shared the eight cores: the generator's setup, a library's first call, a rehearsal restore or the whole run timed out.
None reported a violation of the ledger, and each passed with two or three cores. That the lack of CPU time caused all five is inferred.

## Planted violations

All were detected: 34 for ranges, revocations, libraries, upgrades and restores, and the earlier 43 and 8. With `fdatasync` skipped in the nodes, the first power loss of all nodes left the cluster fenced, which fails the run.

## Not tried

An old cluster that runs beside its restore; false loss declarations; upgrades from before 0.5.0, or with S3; power loss of the archive or an indexer; HTTPS; index queries with ranges;
file systems other than ext4, whose journal can hide a missing fsync of a directory. In two overloads, the decided rate just after the load's start was about half of the capacity. The generator shared its core, and the cause was not examined.
