# Versions that can evolve

The first release compared one protocol number and refused any other, so every upgrade was a full stop.

- **Connections** offer a range of versions through ALPN. TLS already negotiates it, so there is no extra round trip.
- **Payments** stay in postcard, which is positional and small. **Configuration and status** moved to MessagePack with field
  names: they change with most features, and an older reader must skip what it does not know.
- **Rules** change outcomes, so they cannot follow a connection. The configuration lists each version with its first block, and
  the leader raises it once every node supports it. The design put the version in each cut. A list in the configuration needs
  no new cut format, and blocks that the first release answered but did not log still run under version 1.

Wire version 1 had no negotiation, so the upgrade from it is the last full stop.

## The first rolling upgrade, from 0.2.0

We believed that the sequencer's state is always encoded by field name, and deleted its positional sample. But Raft snapshots use
postcard. Within the same release, removing the moves by speed removed a field, on which a voter of either release would have aborted.
The sample and the field are back.

These runs used local processes on an overloaded machine, with clients of 0.2.0, an archive and local deletion. `bench`, `check` and `audit` found no violation.

| Nodes | Traffic | Order and faults | Payments |
| --- | --- | --- | --- |
| 27 | `contended` | The leader's row last | 330,000 |
| 27 | `contended` | The leader's row first; six pauses of the leader, so both releases led | 390,000 |
| 6 | `random-ids`, through a gateway of 0.2.0 | The leader's row last | 600,000 |
| 3 | `random-ids` | Emptied nodes of each release, beside siblings of the other | 1,800,000 |

With 27 nodes, latency reached seconds, which we first blamed on the missing hubs. Side by side, though, a cluster of 0.2.0 had a
p50 of 5.3 s and one of 0.3.0 4.6 s, with CPU times within 3%. So these runs say nothing about latency during an upgrade.
A later run with 27 nodes and less competing load had a p50 of 268 ms. While the first row restarted, one second had a p99 of 1.8 s.

## The release check of 0.3.0

The new build was f0c0c85. After each upgrade the cluster was healthy under rules version 3, and `audit --from-block 1` passed.
The local upgrades, the restore and the indexes were repeated with 4e007bc, with the same results and a longest commit gap of 791 ms.

**A row at a time.** Six local nodes of 0.2.0 had an archive and local deletion. Their clients, gateway and indexer stayed at 0.2.0. No outcome was unknown, and `check` found no violation.

| Traffic | Order and faults | Payments | Longest commit gap |
| --- | --- | --- | --- |
| `contended` | The leader's row first; six pauses of the leader | 500,000 | 641 ms |
| `random-ids`, through the gateway | The leader's row last | 300,000 | 604 ms |
| `peak` | The only upgraded row was down for 45 s, so old nodes alone extended the archive | 300,000 | 612 ms |

**All nodes at once, under `contended` load.** The power losses dropped the unsynced writes of three VMs, while a fourth recorded the answers.

| From | Stop | Compared with the new export | Missing or changed |
| --- | --- | --- | --- |
| 0.1.0 | Clean, six local nodes | 245,268 rows of an earlier export | 0 |
| 0.2.0 | The same | 245,102 rows | 0 |
| 0.1.0 | Power loss | 152,458 recorded answers | 0 |
| 0.2.0 | Power loss | 383,992 recorded answers | 0 |

In the last run, `check` first reported 15,733 violations. The outage lasted over three minutes, so the `bench` of 0.2.0 gave up, and its history lacked
711 operations that the restarted ledger decided. With their 463 commits added from the export, there were none. `check` does not notice that a history is incomplete.

**Stored data and programs.**

- A backup of 0.2.0 restored with equal balances and payments. Its SQLite and ClickHouse indexes gave equal statements, and took new payments.
- Export cursors of both releases resumed, and gave as many payments as a whole export.
- Their documented commands for accounts, payments, imports, exports, tokens, certificates, statements, traces and node changes ran on the upgraded clusters.
  So did their `curl` and Python examples, and the recipes, with the old Python clients. `node declare-lost` and a backup from data directories were not run.
- Their Python test suites pass 18 of 19 and 32 of 33 tests against the new binary. Both failures are OpenAPI fuzzers that reach routes which those releases lacked.

**Fuzzing.** Ten targets ran for three minutes each, with 8,893 inputs (`sequencer_message`) to 8.2M (`batch`), and found no fault in the product.
The one panic came from the harness, which used a connection with two roles.

## Fixtures in 0.5.0

Of a shard's history it checks the checkpoint, the last segment and the last index run before it
writes anything. A newer file among the earlier ones stops it when it opens that shard, and is kept.
A checksum covers each version field, and stored operations never count as one, so neither corruption nor a torn write is taken for a newer format.

| Directory | Content | Test |
| --- | --- | --- |
| `wire-v5` | Every variant of every client, peer and sequencer message; a batch; the rounds, effects and digests of a block; a snapshot transfer | Each sample is the encoding of its expected value, and decodes to it. A message variant without a sample fails the test. |
| `disk-v1`, `disk-v2` | One node's files after a crash, with every kind of operation and stored refusal both in history and in the log, deferred payments in checkpoints, and a block that is cut but has no logged effects | A node process starts on a copy. Every account and outcome must match, and resubmitting each operation must change nothing. The test generates the directory of an unreleased format. |
| `killed-cluster-RELEASE.tar.xz` | Three nodes of each release after SIGKILL under `contended` load, their clients' histories and, from 0.2.0, their archive. The last block was answered but has no logged effects. It defers payments, and has one that passes through an empty account. [Its script](../scripts/write-killed-cluster-fixture) takes the release's binary. | Three node processes start on a copy, on ports 9740 to 9753. Lookups and resends must return every recorded outcome, deferred payments must get one, new payments must commit, and `check`, `audit` and `backup verify` must pass. |
| `diverged-cluster-0.4.0.tar.xz` | Three stopped nodes: one with a foreign log, one correct and one empty, from [this script](../scripts/write-diverged-fixture). | On ports 9770 to 9776, no payment may get an outcome until the foreign log is deleted. |
| `release-RELEASE.tar.xz` | From 0.2.0: a node's data, its archive, a backup of that stopped node, an export with its cursor, a SQLite index and, from 0.3.0, a refund. [Their script](../scripts/write-release-fixture) takes the release's binary. | Both backups must restore. A node on ports 9760 to 9762 must extend the archive, resume the export, give the release's statement, and count the refund once. |
| `credentials-0.4.0.tar.xz` | A node with a token and a certificate of each role, from [this script](../scripts/write-credentials-fixture). | On ports 9780 to 9782, each keeps its rights, and a repeated payment its outcome. |
| `replay-0.4.0.tar.xz` | A restored ledger on a voter and another node, before and after `backup replay`. [Its script](../scripts/write-replay-fixture) takes the binary of 0.4.0. | The locked ledger is refused, and no file of either node changes. The other one opens with every payment. |
