# Remainders of 0.5.0

Status: open

**Found by** a model that read the manual, the journal and the tests of 0.5.0. Another model compared that list with the fixes of 0.6.0.
**These rows were read, not rerun.** No fix was attempted for them, and none has an expected failure. The figures are those of 0.5.0 or earlier, and 0.6.0 has another flow controller, HTTP/2 server and executor.
A linked ID is the remainder of a bug whose main cause is fixed.

## Security

| ID | Trigger | Effect |
| --- | --- | --- |
| [wallet-2](bug-wallet-2-large-family-stalls-its-shard.md) | A caller makes any number of refused settlements of one payment. | All are stored. Only those that 0.5.0 has indexed are still read for each new key of that family. |

## Halts and hangs

| ID | Trigger | Effect |
| --- | --- | --- |
| [digests-4](bug-digests-4-reads-wait-for-slow-needed-executor.md), [runner-1](bug-runner-1-follower-lowers-admission-limit.md) | One of three replicas is down, and another is slow or behind. | In simulation, commits pause for 1.2 s to over 10 s, and reads take up to 6.6 s. |
| listed-19 | All nodes restart, or the sequencer loses its quorum, during an archive outage. | The ledger halts until the archive returns, or until `archive declare-gone`. |
| [safety-10](bug-safety-10-empty-id-list-pays-twice.md) | A history object and every index of it are lost. | Its shard decides nothing without a complete list of IDs. For an object of 0.4.0 or earlier, no list is accepted. |
| listed-21 | With `local_history_mib`, one archive object is lost. | Local deletion ends until a repair or a declaration, so every disk can fill. |
| listed-22 | One node miscomputes, or restarts between a wrong snapshot and its comparison. | Correct nodes of its row exit too, and need empty disks. With the third replica down, the ledger halts. |
| [forks-1](bug-forks-1-snapshot-comparison-needs-archive.md) | During an archive outage, a replica is new or lacks over 16,384 deleted blocks. | It votes, but accepts no payments. |
| [storage-5](bug-storage-5-corrupt-block-fails-other-ids.md), [storage-7](bug-storage-7-bad-sector-exits-node.md) | A block is corrupt on every replica, or the file system refuses a link to a corrupt inode. | A batch lookup with one such ID fails as a whole, or the node exits. |
| [known-23](bug-known-23-idle-gateway-loses-replaced-cluster.md), [leaders-4](bug-leaders-4-idle-client-stops-pinging.md), [operator-14](bug-operator-14-isolated-seed-hides-replaced-cluster.md) | All nodes and seeds are replaced while a client, gateway or removed node is partitioned. | The client needs a restart with a new profile. The removed node never exits. |

## Slowdowns

| ID | Trigger | Effect |
| --- | --- | --- |
| listed-24 | `national` offers 300,000 writes/s, half of them through two gateways. | 0.5.0 committed 106,000 to 131,000/s, with a p99 of 19 to 25 s. Later code sustained that load for 10 s, but [capacity-1](bug-capacity-1-gateway-overload-collapses.md) is open. |
| listed-25 | 16 one-core nodes get 2M/s for 25 to 30 minutes with an archive, or under `contended`. | 1.86M/s commit with a p99 of 137 s, and 1.38M/s with random IDs. `contended` sustains 0.9M/s. |
| [known-18](bug-known-18-collapse-outlasts-stalls.md) | Two nodes pause repeatedly while the third is down. | For 15 s afterwards, 50 to 54% of the offered rate commits, against a bound of 70%. |
| listed-27 | The load exceeds the capacity, or a halt leaves a backlog. | `contended` decides 71% of the capacity in simulation. A halt of 10 s took 39 s to drain. Slow history flushes on all nodes gave a gap of 12.5 s. |
| [known-24](bug-known-24-bulk-batches-delay-other-tokens.md) | Tokens send large batches through a gateway. | Other tokens' p99 rose from 264 to 1,024 ms, in one run. |
| listed-28 | Random IDs or text keys outgrow `history_cache_mib`. | The duplicate check fell from 1.05M/s to 130,000/s on one core, before 0.5.0. |
| listed-29 | Early cuts are on under `contended`. | 5.9% are refused, against 3.9% without them. |
| listed-30 | Any load. | 0.5.0 missed its targets: `national` took 14 to 16 CPU-s/M (5), a block 7 to 9 ms (2), and p99 was 20 to 24 ms with early cuts (15) and 188 ms for a SQLite page (50). [Performance](../docs/performance.md) has later figures. |
