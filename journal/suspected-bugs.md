# Suspicions at `be566a7`

Testers and reviewers, all models, left suspicions that nobody had reproduced. This says what became of each.

## Losses, wrong answers and security holes

The tester `suspects`, a model, ran each lead on unchanged node processes of be566a7 (0.3.0) and 74a288b, on three cores of a machine with a load average of about 70.
Each result is one run unless it has a count. No lead showed on 74a288b.

| Lead | What was tried | be566a7 | 74a288b |
| --- | --- | --- | --- |
| 1. leads-1 through other moves | The script of leads-1, with a move back after a re-replication, and with `node remove`. | Move back: **shown**. The source deleted the shard while the follower had block 107 of 128 confirmed ones. `node remove`: no early deletion in 3 runs. | Move back: the source deleted the shard, and the follower had every confirmed block. `node remove`: no loss in 2 runs, which is no evidence, because be566a7 passes too. |
| 2. Forged log records that decode | A `pay` token's references held copies of a confirmed mint's entry and effects, with another amount, and a full disk tore that append. The script read the salt and the records from the disk, which no caller can. For the sequencer's log and the manifests, 150,000 transfers had markers in their references, accounts and amounts, and every file was searched for them. | Recovery **accepted** the forged records in 2 of 2 runs. The cut's hash or the digest then rejected them, the node fetched the real ones, and no answer was wrong. The sequencer's files had no marker. | Recovery skipped them in 2 of 2 runs. losses-4's script passes on a log that be566a7 tore. Only logs and segments had markers. The sequencer's files and the manifest had none, so there was nothing to forge them with. |
| 3. A snapshot spreads storage-3; a full disk triggers it | The forged trailers with SIGKILL on two nodes, 12 million further payments, and then an empty third node. Separately, a full disk during the append, followed by SIGTERM. | Snapshot: **shown**. All three nodes lost the 20 confirmed payments, which paid again, while `status` was `healthy` and `audit` passed. In 3 runs without the further load, the emptied node kept them. Full disk: not shown; the node truncated the append. | All outcomes stayed in 2 runs with an emptied node (1 with the further load), and with the full disk. The scripts of storage-3 and losses-2 pass with `--all-nodes`. |
| 5. A revoked admin locks operators out; late commands; stale revocations at an indexer | 30 commands of a revoked certificate through a partitioned node: `certificate revoke`, `token revoke`, `node remove`, `node declare-lost` and `token create`. 9 abandoned `node declare-lost` at a paused node. 4 statements that reached an indexer after a revocation that it had missed. A late `SetIndexer`, and a client without the command line's preliminary read, were not run. | Only `token create` had a visible effect (clients-17), so no lockout was shown. The late declarations had none. The indexer **answered** 4 of 4 statements. | No command had a visible effect. The indexer answered 0 of 4 statements, and 4 of 4 in the control. |
| 6. No revocation while a shard is lost | Two replicas of a shard killed beside a sequencer quorum; then `token list`, `token revoke` and `certificate revoke`. | **Shown** (tools-1). All three failed, and the token stayed valid. | All three succeeded, and the token got 401. |
| 7. A command exits with 1 but applies | 7 admin commands with hung disks. Then revocations, `node add` and `node remove` with fsyncs of 400 ms and timeouts from 0.5 s, so that any step can time out. | **Shown** (tools-2). 2 of 7 applied after exit code 1. With slow fsyncs, 4 of 54 did, including a `node add` that wrote no node file. | With hung disks, the 3 that applied exited with 4. With slow fsyncs, 0 of 141 applied after exit code 1, and 6 of 15 after exit code 4. |
| 8. An appended setting is ignored | `archive` at the end of a node file, and directly after its table header. | **Shown** (tools-3) in both places. | The node exits with 1, and names the key. |
| 9. Resumed exports; a failed writeback under an index | The five tests for `2>&1`, `copytruncate`, an unreadable file and a failed sync. A SQLite index on a thin ext4 volume whose backing store filled, followed by a restart and a remount. ClickHouse was not run. | Exports: **shown** in 5 of 5 tests, with 519, 10 and 10 repeated rows, and twice 969 lost lines. Index: errors until the remount, and then complete statements. | Exports: 5 of 5 pass. Index, in 2 runs: SQLite's I/O errors until the remount, and then complete statements. No statement was wrong. |
| 10. `export payments --follow` exits in an outage | The test with two of three nodes paused for 35 s. | **Shown** (callers-3), with exit code 1. | It continues, and saves a later payment. |

A far `--last-block` (lead 4) is refused since [losses-1](bug-losses-1-future-loss-declaration-pays-twice.md). Block time that stays ahead (lead 11) did silence the backup alert: [backup-19](bug-backup-19-future-block-time-silences-backup-alert.md).

## Halts and crashes

| Lead | Result |
| --- | --- |
| 1. A restarted node's old entries pin its log | Still so in the code. One run on a small disk proved nothing; exceeding the documented 3 GiB was not tried. |
| 2. A block that is too large for memory | Admission no longer spikes ([stress-6](bug-stress-6-admission-limit-spike-after-restart.md)). No run had a real memory limit. |
| 3. Moves on slow links or near capacity | Not run. |
| 4. `ENODATA` on the log, and a deleted spare file | [storage-7](bug-storage-7-bad-sector-exits-node.md) and [voters-5](bug-voters-5-deleted-spare-file-exits-node.md). |
| 5. storage-1 with the role `read`; old retries in a shared queue | Not run on its own. |
| 6. replication-3 above 24 nodes; slow name servers | The first was not run. The second was [edges-4](bug-edges-4-python-never-connects-with-silent-name-server.md), [edges-5](bug-edges-5-s3-archive-stops-with-silent-name-server.md) and [edges-7](bug-edges-7-clickhouse-lookup-per-statement.md). |
| 7. `node wait` on a blocked move; `backup create` beside a stalled S3 server | The first was not run. The second was [backup-18](bug-backup-18-create-ignores-timeout-in-stalled-audit.md). |
| 8. A removed node whose peers were all replaced does not exit | Not run. |

## The review of limits

Limit 2 was [limits-2](bug-limits-2-node-file-exceeds-credential-size.md), 5 was [admission-1](bug-admission-1-stretched-blocks-multiply-memory.md), 6 was [callers-6](bug-callers-6-export-balances-fails-on-slow-link.md), and 8 is part of [reports-1](bug-reports-1-slow-dns-blocks-all-connections.md). The developer `remainder`, a model, took the others.

| Lead | Result |
| --- | --- |
| Limits 1: a gateway's work is quadratic in its active tokens | Still in the code: `find_next_task`, `record_service` and `select_stage` scan all active callers. Read only, not measured again. The review's runs with 7,000 tokens lost about a third of the rate and failed no request. The scans cost every token alike, so they show no breach of H10, which is about shares. Left as speed work. |
| Limits 3: a distant node may never return to the incremental feed | The cause is gone since dde3d3c: `Follower::apply_entries` retains entries by age (`TrailingIndex`) as well as by count, so a round trip of barriers no longer forces a snapshot. Read only; the case of 60 ms and 1,500 tokens was not run. |
| Limits 4: read barriers rewrite the sequencer's state | Still in the code: the state is written every 512 entries, barriers included. The leader has one barrier in flight, so a slow write lowers their rate, and writes cannot pile up. No promise bounds that rate, and `revoked_secret_hashes` grows by 32 bytes per revoked token. Read only, not measured. No breach found. |
| Limits 7: a chain of captures has no depth limit | Reproduced and fixed: limits-7. |
| Limits 9: `audit` locks all replicas of a shard together | Reproduced and fixed: limits-9. |

## New suspicions

- Once in 368 clean restarts beside the largest failed minority, five voters halted until the faults ended. The same seed and 211 aimed restarts did not repeat it. The handover has no acknowledgement, so it may have been lost.
- A caller of 0.3.0 that can predict its log's digests could give a segment's salt the tag of a random one. That matters only for the oldest segment, after an upgrade, and if a group's header is lost too. It was not run.
- A command of 0.3.0 that restores into nodes of 0.4.0 drops the record of lifted limits. The upgrade steps exclude that.
- Slow history flushes on all nodes give a commit gap of 12.5 s in the load model.

## Simulator seeds that no longer fail

At `bcb2636`, two of 40,000 seeds with `--archive-loss` exceeded a latency limit during an outage. In 10813, a slow leader was substituted only after 3.2 s, and one call took 2.85 s against a limit of 2.8 s.
In 21750, 16 of 50 calls exceeded 500 ms while a node had lost some of its links. Their causes were not traced. At `445ce38`, both pass, also with 120 slightly different heartbeat intervals each,
and so do 8,089 further seeds with an outage. The routes changed in between, but that does not show that either cause is gone.
