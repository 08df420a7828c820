# The record of the tester `release`

A model ran unchanged node processes of 069100bb and of the five releases, on four cores of a busy machine, with data in a tmpfs. So a "crash" is SIGKILL, and no unsynced write was dropped.
Each result is one run unless it has a count.

## Finds

| ID | Result |
| --- | --- |
| release-1 | One data directory of a copy that ran without a voter replaced the ledger, and a confirmed mint was lost (2 of 2 runs). 0.5.0 refuses the same scenario. Fixed in 8889ab2d. |
| release-2 | Step 4 of the upgrade waited for `healthy` before starting the indexer, but `status` is `degraded` until it runs. The manual is corrected. |

## Upgrades

All 49 cases passed. Before their upgrades, clients had got 745,164 outcomes over HTTP and 1,865,286 through `bench`.

The HTTP load has competing multi-leg transfers, mints and three kinds of ID. From 0.3.0 it has refunds, and from 0.5.0 holds, captures, expiries, two namespaces and deferred captures (usually hundreds per run).
It continues through the upgrade and a further crash of all nodes. The checker then repeats every call, computes balances, held amounts and remainders from the callers' own outcomes, and compares the export and the index.
It runs `audit --from-block 1`, and with an archive `backup verify` and a restore onto another shard count. With all disks rolled back on purpose, it fails.

| Cases | Releases |
| --- | --- |
| SIGTERM; SIGKILL of 6 nodes; six crashes during the first start | All five |
| A node is missing at the first start, is declared lost and returns empty: beside a lagging replica, and of 6 nodes after SIGTERM | All five; 0.5.0 also without an archive |
| A node starts 8 s late, beside a lagging replica | All five |
| MinIO, twice with `local_history_mib`; a SQLite index; a ClickHouse index | 0.3.0 to 0.5.0 |
| 27 nodes | 0.4.0, 0.5.0 |
| A further 40,000 payments/s for 30 s | 0.2.0, 0.4.0, 0.5.0 |
| Two crashes of the old release under deferrals, after its first checkpoint was due. No node marked itself as diverged, so that repair was not exercised. | 0.5.0 |
| Every later release in turn | From 0.1.0 and 0.3.0 |

16 of the cases were repeated on 8889ab2d, and passed.

## Vacant seats and the voters' recovery

Random episodes ran under load without an archive, on 3 to 7 founding nodes in 3 or 5 rows. They had crashes, stops, partitions, old and empty disks in a minority of rows, true and false loss declarations, and moves.
Each had to end `healthy` with every outcome.

| Commit | Runs | Episodes | Declarations attempted with; without a quorum | Old or empty disks | Nodes added; removed | Outcomes | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 069100bb | 7 | 150 | 124; 24 | 220 | 43; 38 | 64,188 | 0 |
| 8889ab2d | 3 | 59 | 43; 9 | 80 | 18; 20 | 29,110 | 0 |

Two further runs ended in errors of the harness: it reused a node ID, and it removed every seed of its profile. Both seeds passed once that was corrected, and are in the second row.

With the largest minority declared lost, 80 restarts of other nodes in 8 runs, between additions of nodes, each recovered without a command within 9 s. Three of the runs were on 8889ab2d.
That commit refuses both variants of release-1, and one or two such directories among five voters. Emptying those then gave the right ledger.

## Leads

| Lead | What was tried | Result |
| --- | --- | --- |
| Backups: `status` counts tails that a restore rejects | The new tails of 0.8 s were truncated, overwritten or deleted under load. | Not shown. `status` stayed at block 24 or 25 of 45, the restore reached that block, and `backup verify` exited with 1. |
| Backups: conflicting tails | 39 tails of a forked copy were put into the live archive. | Not shown. `status` and the restore both ended at block 19 of 41, without the copy's mints. |
| Backups: MinIO under faults | See lead-3. | Not shown |
| Backups: restores of old refunds | See lead-6. The upgrade cases of 0.3.0 and 0.4.0 also repeat their refunds in a restored copy. | Not shown |
| Backups: a plain `local start` repeats a saved `--to-block` | Plain starts after a finished restore, after emptying its directories, and after two interrupted restores. | No loss. A finished restore is not repeated, and an interrupted one is completed with its options. After a restore that was refused for lack of `--accept-loss-after`, a plain start founds an empty ledger. |
| Backups: a superseded lineage whose successor is down | A second restore, with the successor on the same archive, on another, and without one. Then all three clusters were started. | Not shown. Only one ledger committed: the second restore sealed the successor, or was refused. |
| Recovery: duplicate log segment numbers | A node got the log segments of its earlier directory beside its own. | It still exits as diverged. The other two kept every outcome. |
| Recovery: a truncated segment | All history segments of a killed node were truncated, and in another run its log. | Not shown. `healthy` at the first check, with every outcome. |
| Recovery: slow links with `declare-lost` | Five voters, two declared lost after a full crash, then a further crash. Round trips of 200 and 400 ms through a relay. | No loss. Commits resumed after 5 and 9 s, and after 14 and 15 s. In an earlier run at 400 ms, the relay also delayed each gateway's link to its own node, and a repeated refund got no answer for 90 s. |
| Recovery: power loss during an upgrade | Six crashes of all nodes, 0.05 to 2.5 s into the first start, from each release. | Not shown. Unsynced writes were not dropped. |
| Recovery: upgrades with S3, or over 24 nodes | See Upgrades. | Not shown |
| lead-3 | Two runs with holds and early cuts: 24 faults (MinIO paused or killed, leader and node crashes), 6 restores after a crash of all nodes, and 2 seals, each followed by a crash and a repeat. | Not shown. Each restore reached the reported block with the callers' outcomes, and the sealed ones had the last. The crash may have come after the seal had finished. A third run stopped because `status` named no restorable block just after a leader's crash; the script now waits for one. |
| lead-6 | About 1,000 old and new refunds raced on 12 payments, across an upgrade with 84 unknown ones and a restore. The release's own archive was restored too. From 0.3.0 and 0.4.0. | Not shown. No payment was exceeded, and no key applied twice. |
| lead-7 | A backup after `backup replay` was killed, with a lifted floor, and for 0.4.0 also partway without one. | 0.4.0: the restore and the upgrade are refused, and the named `--to-block` has the right floor. **0.3.0: shown.** The restore, and the upgrade in place, keep a floor of -2^63 without a warning. The page on formats states this for restores; the README's known issues and the upgrade steps do not. |
| lead-8 | A copy ran on two of three nodes, and one node got its directory. | **Shown**: release-1. It was refused if the cluster had run since with all voters. |
| lead-9 | All three voters had old disks, and the only non-voter was paused for 2 or 9 s. | 2 s: the recovery waits, and names it. 9 s: **shown** in 2 of 2 runs, as listed-5 states. The non-voter then did not exit: it stayed `recovering` for the 40 s observed, without an error, so nothing points to the loss. |
| lead-10 | Five voters. Two partitioned nodes kept a declaration whose outage ended by an election. Then three crashed, one returned with an old disk, and the declared one stayed down. 3 runs, one on 8889ab2d. | Not shown. The recovery waited for the declared node. |
| lead-11 | Two replicas were tied by the files of two copies of 0.4.0. Each in turn restarted while cut off, and the third node returned. | Not shown. Only the right balance was answered, and the wrong node exited. A tie from a memory fault was not tried. |
| lead-12 | The script itself rewrote a log of 0.3.0 under a salt with the tag, and appended a forged header after a lost one. | The node accepts that header, and exits (`format version 99`); with another salt it does not. Emptying it lost nothing. That a caller can cause such a salt was not shown, so this is no find. |

## Not tried

Real power loss; full or hung disks beside a vacant seat; a caller that predicts a salt of 0.3.0; upgrades of restored ledgers, of separate gateways, and of a ledger that 0.5.0 has halted; an abandoned generation with a vacant seat.
