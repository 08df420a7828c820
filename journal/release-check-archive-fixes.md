# Record of the tester `reread`

A model tested the release binary of b48112e0, as separate processes on four cores. Each case ran once, unless a count is given. S3 was the in-memory server of the system tests.

## Finds

- reread-1 (low): the pass delays the replacement of a corrupt checkpoint. It showed in 2 of 2 runs, and in neither control.
- reread-2 (low): one old object whose read hangs makes `backup seal --skip-old-history` reject payments for 33 s. It showed in 2 of 2 runs; the control had 4 s.

## The read of old history (a9bfc691)

Archives had 72 to 262 MiB, and some over 256 objects per shard.

| Case | Result |
| --- | --- |
| A pass of over 65 s with `--timeout 10s`, then the leader is killed | Repaired and returned. The restorable block rose meanwhile. |
| The leader is killed, or paused, early in a pass | Repaired and returned |
| An object is corrupted after a running pass has read it, then a second request | The second command repaired it. |
| An old object gets 403 or 500 | `backup create` fails with the cause. Outside the last span, `--skip-old-history` succeeds, also for a seal, and `status` shows both the error and a rising restorable block. |
| Corruption of deleted, or of inherited, history (2 runs) | The seal fails, and the ledger stays open. A backup works after the object is put back or declared lost. |
| The leader, or all nodes, restart 65 s after such a finding | The finding stays. |
| `backup recreate --declare-lost` of 260 MiB (3 runs); then a corrupt replacement and a seal (1 run) | `backup verify` passes. |
| `backup recreate --declare-lost` beside an earlier corrupt object, without the documented first run | It fails at once: "no replica has listed the IDs". The documented order works. |
| Corruption between two consecutive backups, with blocks of 5 s (4 times) | Repaired |
| Each history request of a shard takes 1.2 s, with `--timeout 4s` | The command fails in the audit, before the pass, with "the archive does not answer the audit". |

## Reserved blocks (5d0747b6)

One ledger started at block 4,002,000,000 (copied history, SQLite), and one at 8,003,000,000 (inherited history, ClickHouse). Neither gave a wrong or slow answer in lookups, repeats, refunds, voids, expiries,
`min_block`, feeds and cursors, exports, statements, period closes, audits, local deletion, an emptied node, a full restart, a seal, or a further restore to five shards without the ledger's own checkpoints.
The libraries were not run. A search of the code found no 32-bit block number.

## Vacancies (8889ab2d)

- Three and five voters had 32 random restarts each, beside vacant seats. Commits always resumed without a command, and all 913 confirmed mints kept their blocks.
- Beside a vacant seat, a corrupt log recovered. An emptied disk recovered when the vacant node returned.
- An emptied disk, or a truncated log, beside a vacant node that stays down halts the ledger. That is a lost majority, and `status` says so.
- One voter's disk is from before the declaration, and the vacant node returns with its old data (2 runs): the cluster refuses, until that node is stopped and declared lost again. Nothing was lost.
  `status` then suspects the only current directory of being a copy.

## Catch-up and tails (dcce2bd9, 840bd5ee, 9cdde0c0)

Two runs of 170 s on six nodes had 54 kills, pauses, emptied disks, halts and full restarts, each during a `backup create`. 78,556 recorded outcomes agreed with their repeats, the export, the balances and a restore.
`bench` added 8,000 payments/s in one run; in the other it exited with "the ledger is not open". 53 backups succeeded, and one could not connect to the stopped nodes. No tail was called inconsistent.

## Not run

The libraries above 2^32 blocks; `at_block` of the index; MinIO; a pass over more than 8 shards with large objects; further copies of a cluster against the dispute rule; a full or stalled disk during a declaration; partitions; forged tails.
