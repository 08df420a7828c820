# What the fixes of 0.4.0 cost in steady state

Each bug's file has its own costs. This compares whole builds, without faults.

`be566a7` against `ef82912`, release builds, alternately, three runs each, on one otherwise idle machine with 32 AMD EPYC cores. For each workload, a run starts `local start`
with three nodes, and runs `bench --workload W --accounts 1M --rate 1M --duration 12s`.

| Figure | be566a7 | ef82912 |
| --- | --- | --- |
| `peak`, p99 in ms | 249, 248, 247 | 253, 251, 258 |
| `peak`, the reads' p99 in ms | 43, 46, 44 | 41, 43, 48 |
| `contended`, p99 in ms | 274, 272, 276 | 279, 274, 295 |
| CPU seconds of both workloads, with the generator | 118, 111, 118 | 124, 119, 133 |

Both builds sustained the rate in every run. The p99 of `peak` is 3 to 11 ms higher, and the median CPU time 5% higher. The last run of `ef82912` waited 29 s for its virtual CPUs, against at most 4 s in the others.
This is far below capacity, so it says nothing about the highest rate, nor about HTTP, random IDs or an archive. An earlier comparison, with `030b3f4`, gave 2 to 5 ms and also 5%.

## 0.6.0 against 0.5.0

`14d9c165` and `ce62feff` ran alternately, three times each, on an otherwise idle 32-core VM. The later commit also has the cheaper executor, so this is the net of speed-ups and fixes.

```sh
scripts/benchmark-local.sh -- --workload national --accounts 16M --rate 500k --duration 15s
```

| | 0.5.0 | `ce62feff` |
| --- | --- | --- |
| Nodes' CPU-s per million writes | 17.99, 14.01, 14.15 | 14.87, 15.82, 15.64 |
| p99, ms | 455, 268, 268 | 338, 430, 324 |
| Sustained | 2 of 3 | 3 of 3 |
| History, MB | 5,213, 5,244, 5,232 | 5,313, 5,389, 5,381 |
| Time that the VM's cores waited for the host, s per whole run | 167, 0.3, 81 | 49, 107, 34 |

The median CPU time is 10% higher, and the median p99 70 ms. Both lie within the range of 0.5.0, whose first run had the busiest host. They were not attributed to single fixes.
The second index entry of a settlement is the likeliest cause ([rules-1](bug-rules-1-large-family-halts-ledger.md)).

Each run also restarted all of 12 local nodes under `national`, at 250,000 writes/s on 8M accounts. All six were verified, had no unknown outcome, and passed `audit --from-block 1`.
Commits paused for 4.5, 3.2 and 4.6 s with 0.5.0, and for 5.6, 5.1 and 5.0 s with `ce62feff`.

| Fix | Cost in availability |
| --- | --- |
| seals-12 | A pause of 5 s during an archive outage halts payments until the archive returns, or is declared gone. |
| lead-4 | A corrupt newest head that may be a seal halts payments until an operator acts. |
| recovery-1 | A bad sector in a shard's list of files or in a catalog delays its repair by 10 s. |
| rules-3 | New rules always need a full stop. |

## The fixes under random faults

The record harness of the testers, who are models, ran `5cd07e9a` six times for 120 s: three seeds with three rows, and three with five rows.
The runs were concurrent, on three cores each, and crossed a month's end. None had a violation, in its record, its audits or its restores.
Its adapter needed one change, because `SettlementListResponse::read_settlements` now takes a range.

## The fixes of wrong answers and lockouts

[The figures of `c82b373d`](#the-last-fixes-of-060) replaced these of `d72a111d`, from a faster VM. Each alternated with 0.5.0.

| Load | Sustained | Write p99, ms | Balance read p99, ms | CPU-s/M | 0.5.0: sustained | CPU-s/M |
| --- | --- | --- | --- | --- | --- | --- |
| `national`, 750k/s | 3 of 3 | 422, 289, 389 | 61, 60, 62 | 11.7, 12.2, 12.5 | 2 of 3 | 15.1, 14.4, 14.6 |
| `national`, 300k/s, half over HTTP | 3 of 3 | 281, 279, 281 | 57, 59, 60 | 16.7, 16.7, 17.2 | 0 of 3 | 22.7, 23.2, 23.6 |
| Its two gateways | | | | 13.7, 13.8, 14.1 | | 84.1, 78.8, 80.1 |
| `peak`, 1.5M/s, one core per node | 3 of 3 | 373, 332, 371 | | 1.58, 1.34, 1.56 | 2 of 3 | 1.89, 1.28, 1.40 |
| `contended`, 500k/s, one core per node | 3 of 3 | 342, 336, 328 | | 4.91, 4.53, 4.22 | 3 of 3 | 4.35, 4.41, 4.59 |

Relative to 0.5.0, the nodes' median CPU time went from 0.83 to 0.83 for `national`, from 0.72 to 0.66 with gateways, from 1.11 to 1.03 for `peak`, and from 1.03 to 0.96 for `contended`.
So no cost shows. The two commits were not compared directly, and a few percent are not excluded. No load has imports, libraries or colliding IDs, whose paths changed most.

## The last fixes of 0.6.0

[The figures of `b4b414db`](../docs/performance.md#one-machine) replaced these of `c82b373d`, from another VM, which waited for its host for 0.3 to 1.2% of its CPU time. Each alternated with 0.5.0.

| Load | Sustained | Write p99, ms | Balance read p99, ms | CPU-s/M | 0.5.0: sustained | CPU-s/M |
| --- | --- | --- | --- | --- | --- | --- |
| `national`, 750k/s | 3 of 3 | 475, 293, 293 | 62, 63, 63 | 13.8, 13.7, 13.4 | 1 of 3 | 16.6, 16.5, 16.3 |
| `national`, 300k/s, half over HTTP | 3 of 3 | 283, 285, 287 | 62, 66, 67 | 17.8, 17.6, 18.2 | 0 of 3 | 27.8, 26.9, 26.7 |
| Its two gateways | | | | 14.6, 14.2, 14.6 | | 95.8, 91.1, 88.5 |
| `peak`, 1.5M/s, one core per node | 3 of 3 | 379, 324, 426 | | 1.61, 1.36, 1.66 | 3 of 3 | 1.56, 1.61, 1.44 |
| `contended`, 500k/s, one core per node | 3 of 3 | 328, 332, 328 | | 4.35, 4.54, 4.09 | 3 of 3 | 4.54, 4.93, 4.35 |

| Load | Median CPU time relative to 0.5.0: `d72a111d` | `c82b373d` | `b4b414db` | Stolen CPU time, %: `b4b414db` | 0.5.0 beside it |
| --- | --- | --- | --- | --- | --- |
| `national`, 750k/s | 0.83 | 0.83 | 0.89 | 2.2, 0.3, 0.4 | 0.0, 0.0, 0.0 |
| `national`, 300k/s, half over HTTP | 0.72 | 0.66 | 0.74 | 1.8, 0.1, 0.3 | 6.9, 0.3, 1.5 |
| Its two gateways | 0.17 | 0.16 | 0.16 | | |
| `peak` | 1.11 | 1.03 | 1.01 | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| `contended` | 1.03 | 0.96 | 0.97 | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |

Stolen time is from `/proc/stat`, over a whole run with its account creation and verification.

`peak`, `contended` and the gateways show no cost. The nodes' ratio for `national` rose by 7%, and by 12% with gateways, where it had already varied by 9% between the two earlier VMs.
At 750k/s, each pair of runs had a higher ratio (0.89 to 0.92) than any earlier pair (0.77 to 0.86), but the host also took more from `b4b414db` than from 0.5.0 in each.
Its own CPU times are no higher than those of `c82b373d` by the medians, on a VM where 0.5.0 was 13 to 15% cheaper. So a cost of about 7% in `national` is possible, and not established.

A direct comparison of that load, in four alternating pairs, did not settle it. The medians differ by 2%, but two pairs by 7%. No run had a violation, and the last pair was not sustained.

| Commit | CPU-s/M | Write p99, ms | Stolen CPU time, % |
| --- | --- | --- | --- |
| `069100bb` | 12.80, 11.73, 11.61, 13.66 | 289, 281, 287, 3,473 | 0.06, 0.02, 0.02, 15.7 |
| `fc8a9ffe` | 12.58, 12.52, 12.46, 12.66 | 285, 381, 414, 3,490 | 0.02, 0.03, 3.2, 12.7 |

The first run at 750k/s was not sustained: its write p99 was 1.9 s, and its longest commit gap 744 ms. The nodes wrote 300 MB/s, against 477 and 478 in the others. The cause was not traced.
No load has an archive, imports, revocations or old payments, so these runs measure none of the following costs, except clients-12's pass as part of the total.

| Fix | Cost in speed or availability |
| --- | --- |
| [known-6](bug-known-6-audit-misses-silent-corruption.md) | `backup create` and `backup seal` take time in proportion to the archive, at up to 24 MiB/s per core of the leader, for up to two passes. The leader reads everything also with `--skip-old-history`. |
| [leases-1](bug-leases-1-restore-reuses-blocks-of-a-second-generation.md) | None is stated. A restore with `--abandon-cluster` skips up to 4 billion block numbers, which can then exceed 32 bits. |
| [leases-4](bug-leases-4-expired-admin-declares-a-loss.md) | One field per probe response. A valid certificate cannot declare a loss while one of two running voters has a clock beyond its expiry. |
| [clients-12](bug-clients-12-revoked-token-pays-minutes-later.md) | One pass over each block's actors; not measured alone. An operation in flight at a revocation or an expiry is unknown and not executed. Payments can wait while a fetch of the tokens takes over 0.5 s. |
| [release-1](bug-release-1-copy-with-vacant-seat-replaces-ledger.md) | The operator must repeat `node declare-lost` if one of the two remaining voters returns to a disk from before the declaration, or both crash before the second has stored the recovered log. |
| [connect-1](bug-connect-1-reformatted-row-pays-again.md) | An import stops at equal payments whose IDs are spellings of each other, also if a counter of over 15 digits reaches the number to which an earlier one rounds. Its index is larger; not measured. |
| [respell-1](bug-respell-1-forged-records-block-old-refund.md) | One more round trip for a settlement or list of an old payment. |
| [respell-4](bug-respell-4-rejected-run-erases-paid-spellings.md) | An import that omits rows copies and syncs the results, and the next check reads both files; not measured. |
