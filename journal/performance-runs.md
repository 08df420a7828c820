# Runs on separate machines

The figures of the first release (`0f00f77`, `b4c8f74`, `bbc4db1`) and of the first flow controller (`5c136c2`), and then those of [release 0.2.0](#release-020). The method and the current
figures are on [the performance page](../docs/performance.md).

## 16 one-core machines

| Workload | Rate | Duration | p99 of each run, ms | Longest gap between commits |
| --- | --- | --- | --- | --- |
| `peak`, each run on a new cluster | 2M | 600 s | 311, 297, 297 | 342 ms |
| `peak`, with no other cluster on the hosts | 4M | 60 s | **504**, 412, 444 | 270 ms |
| `peak`, on a second set of VMs | 4M | 60 s | 459, **606**, **557** | 310 ms |
| `peak`, on a third set | 4M | 60 s | **3,031**, **1,958**, **807** | 427 ms |
| `single-hot` | 4M | 60 s | 391, 424, 401 | 280 ms |
| `uniform` | 3M | 60 s | 420, 406, 432 | 306 ms |
| `random-ids`, 10% random | 3.2M | 60 s | 408, 406, 401 | 303 ms |
| `random-ids` | 2M | 60 s | 344, 393, 432 | 296 ms |
| `contended`, 1 to 4 legs | 1M | 60 s | 432, 438, 422 | 323 ms |

![p50 and p99 against the offered load, in steps of 10 s](images/latency-by-load.svg)

4M/s is at the edge of capacity: one slow VM, or load on its host, can start a backlog that takes seconds to drain.
Except for the second row, these runs shared their hosts with one or two other clusters. The rows after `peak` ran on
the second set of VMs, at one rate each. `contended` costs three times as much to execute as `peak`, and has up to 12
rounds per block.

In the runs of 600 s, each node's memory stayed within 35 MiB of a level between 1,080 and 1,830 MiB from the second
minute on; 512 MiB of that is the cache of recent history. The highest p99 of a second was 528 ms.

With an MTU of 1,500 and a round trip of 2 ms between all machines, `peak` had a p99 of 279 ms at 1M/s and
338 ms at 2M/s (one run of 15 s each).

### Where the time goes

A node with 24 shards at 4M/s, so it executes 800,000 payments per second. Sampled for 8 s with
`perf record -a -e cpu-clock`, and grouped by thread.

| Part | Share of the core | ns per payment and replica |
| --- | --- | --- |
| Execution: decoding, the duplicate check, the four rounds and encoding history | 28.4% | 355 |
| Event loop: TLS, frames, validation, sockets | 13.3% | 166 |
| The VM's network tunnel and virtual devices | 14.7% | 184 |
| Log, checkpoints and history files | 7.1% | 89 |
| Reads and everything else | 1.8% | 23 |
| Idle | 34.7% | |

That is 2.5 us per payment over three replicas, against an estimated floor of 1.7 us on these VMs. The rest of
the limit is waiting: each of a block's four rounds waits for the slowest node of the row.

## Callers, overload and faults

Single runs on another 16 one-core VMs, which did not hold 3.5M/s of `peak`. Nine machines generated the load.

| Callers and workload | Rate | Duration | p99, ms |
| --- | --- | --- | --- |
| 12 clients, `peak` | 2M | 60 s | 299 |
| 200 clients | 2M | 60 s | 356 |
| 300 clients | 2M | 30 s | 440 |
| 500 clients (a) | 1M | 8 s | 356 |
| 500 clients (a) | 1.5M | 8 s | **14,549**; 0.58M/s committed |
| 2,000 HTTPS connections with batches of 300, through four gateways that used 3.6 cores in all (a) | 2M | 30 s | **1,024**; at most 408 in the first 18 seconds |
| `bursts` | 2M | 60 s | **561** |
| `checkout` (a, b) | 2M | 10 s | 428 |
| `pools` (a, b), with the serial ledger's share of commits | 2M | 10 s | 463 |
| `contended` (a, b) | 0.7M; 1M | 10 s | 348; **2,294** |
| `peak` beside a credential that sends 16-leg batches without pause (a, b) | 0.8M | 30 s | 385 |

(a) A few commits earlier. (b) On a third set of VMs, one of which was lost during these runs.

2,000 such connections carry 2M/s only while their mean latency is under 300 ms, so they cannot drain a backlog.
At 1M/s, `pools` refused 86 payments as `contended`.

### Overload

Offered 7M/s for 60 s, the cluster committed 2.77M/s, with 1.03 sends per payment. Offered 3.5M/s, it committed 2.72M/s.

### Faults at 2M/s

Each fault lasted 5 s. A slowed node shared its core with six busy processes.

| Highest p99 of a second, ms | The sequencer's leader | Another node |
| --- | --- | --- |
| Paused | 778 | 713 |
| Killed, then restarted | 721 | 610 |
| Slowed | **1,147** | 432 |
| Isolated | not run | 721 |

After each fault, p99 was back under 500 ms within 4 s. When all nodes paused for 10 s, the backlog took 39 s to drain.
Nothing was lost.

## More machines

![Capacity against the number of machines](images/capacity-by-machines.svg)

| Machines | Rate | Per machine | p99 of each run, ms | The next rate |
| --- | --- | --- | --- | --- |
| 3 | 0.5M | 167k | 485, **553**, **2,376** | 0.6M: 520 to 3,310 ms |
| 6 | 1.25M | 208k | 428, 465, 426 | 1.5M for 15 s: 934 ms |
| 12 | 2.5M | 208k | 397, 395, 393 | 3M: 483, 2,130 and 10,748 ms |
| 16 | 4M | 250k | 485, 385, 397 | 4.5M for 12 s: 1,458 ms |
| 24 | 4.25M | 177k | 438 (30 s) | 5M for 30 s: 1,942 ms |
| 48 | 9M | 188k | **623**, 446, 469 | not tried |
| 96 | 9M | 94k | 475, 455, 457 | 10M: 9,306 ms |
| 192 | 12M | 63k | 457, 455, **1,491** (a VM was lost) | 13M: 635 ms |
| 930 | 2M | | **737** (10 s) | 5M for 10 s: 4.2M/s at 2,130 ms |

Growth is nearly linear up to 48 machines, and small beyond. Most cores of a large cluster are 70% idle,
and wait for its slowest VMs. At 930 machines, even an almost empty block waits about 150 ms for its rounds.
[The journal](scaling.md) has the analysis. The clusters of 3 to 48 machines, except that of 16, ran
beside others. Those of 96 and 192 ran in a pool of 202 VMs, whose tunnels cost more.

| Test | Result |
| --- | --- |
| `single-hot` | 12 machines hold 2.5M/s (375 ms), and 48 hold 9M/s (461 ms); one run each. |
| The hot account's owners, at 4.5M/s on 48 | They use 0.93, 0.97 and 1.16 times their row's median CPU. Other nodes range from 0.78 to 1.42. |
| 400M accounts on 48 | 6.5M/s: 428 and 438 ms. 8M/s: 496 ms (one run). |
| 3 machines with 8 cores each | 2.5M/s: 352, 340 and 340 ms. For 15 s, 3M/s had 350 ms and 4M/s had 1,343 ms. |

### Changing and losing machines

One run each. The moves continued without load after the run's 260 s.

| Change | Load | Duration | Highest p99 of a second | Longest gap |
| --- | --- | --- | --- | --- |
| From 12 to 24 machines, with about 11 GiB of history on each | 1.25M/s | 289 s, 235 s of it under load | 594 ms | 354 ms |
| From 24 back to 12 | 1.25M/s | 348 s, about 245 s of it under load | 528 ms | 313 ms |
| One of 16 is destroyed. After its replicas are restored, so is one of their siblings. | 1M/s | Restored within 65 s of the 5-minute timeout | 803 ms | 314 ms |
| Three of 96, one per row, are paused for 12 s | 7M/s | | **3,768 ms**, until they resumed | 557 ms |

## Release 0.2.0

### Method

- **Capacity** is the highest open-loop rate that is held for 60 s with a p99 of at most 500 ms from a
  payment's scheduled send time to its outcome. The runs below are shorter, and mostly single, so they only bracket it.
- Every run uses the defaults: 3 rows, fsync, mutual TLS, history, checkpoints, 200 ms blocks and no archive.
  [`bench`](benchmark-verification.md) verified each with no violation. A workload's rates are successive steps of one call.
- The [workloads](../docs/benchmark.md) have 40M accounts. Rates are offered payments per second, from 12 to 36 clients on their own machines.
- Each node is a VM with one AMD EPYC core and 4 GiB. The MTU is 60,000 and the round trip about 2 ms. Traffic is tunnelled on the
  nodes' own cores, so it is slower than on a real network. The VMs share their hosts, and differ in speed by up to a factor of 3.
- The commit is `fdcd194`. Release 0.1.0 ran on the same VMs, minutes earlier or later. The clusters of 16, 48 and 96 ran at the same time.

```sh
mergeledger init topology.toml --output-directory deployment    # then `start` on each node, and `bootstrap`
mergeledger bench --profile deployment/admin.toml --workload peak --accounts 40M --rate 8M,11M,14M \
    --warmup 3s --duration 30s --threads 3 --generator-count 5 --generator-index 0   # and 1 to 4
```

### Machines

A bold p99 misses 500 ms. A rate in brackets is what a saturated cluster committed.

| Machines | `peak`, 30 s | p99, ms | 0.1.0 | `contended`, 15 s | p99, ms | 0.1.0 |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 2M | 479 | 479 | 0.7M | 401 | 473 |
| | 3.5M | (2.7M) | (2.7M) | 1M | **590** | (0.9M) |
| 48 | 6M | 481 | 451 | 1M | 389 | 434 |
| | 8M | (6.6M) | **569** | 2M | **799** | (1.7M) |
| 96 | 8M | 385 | **522** | 1M | 350 | **623** |
| | 11M | 457 | **610** | 2M | 465 | **684** |
| | 14M | **614** | (12.3M) | 3M | 440 | (2.4M) |
| 192 | 12M | 473, 500 | **831** | 1M | **684** | **528** |
| | 16M | **602** | **2,163** | 2M | 492 | **1,237** |
| | 20M | (17.2M) | not run | 3M | (1.7M) | not run |

On 192 machines, `peak` ran for 40 s, and 0.1.0 for 14 s and 8 s. An idle cluster of that size used 7% of the median core.

The set of 16 above was a slow one: another had a p99 of 299 to 340 ms at 2M/s. A third, a few commits earlier, had 334 and 444 ms at 3.5M/s.
At 4M/s it had 557 ms, and 432 ms under 0.1.0. So on up to 48 machines `peak` saturates somewhat earlier than under 0.1.0, and on more machines later.
Beyond 96 machines capacity hardly grows: a block waits for the slowest VM or the most delayed frame of its row.
[`mergeledger trace`](../docs/operations.md#slow-blocks) names that node, and [scaling](scaling.md) has the analysis.

### Workloads on 16 machines

Steps of 12 s, on a further set of VMs.

| Workload | p99 at 2M/s, ms | Committed at 2.5M/s offered |
| --- | --- | --- |
| `pools` | 399 | 1.9M |
| `bursts` | 465 | 2.0M |
| `checkout` | 473 | 2.0M |
| `random-ids` | 496 (0.1.0: 498) | 1.9M (0.1.0: 2.1M) |

A saturated cluster commits less than its capacity, because clients move to the fastest row and their queued IDs cost more to check.

### Many callers

500 Rust clients had a p99 of 510 ms at 1M/s on 16 machines. At 2M/s they committed 1.95M/s, with a p99 of 1,253 ms (20 s each, at `246b2ab`).
Use [gateways](../docs/api.md) for more than about 300 callers.

## Release 0.3.0

[The last section](#runs-of-60-s-at-981ab1c) has the method and every run of 60 s at `981ab1c`. A target of capacity is met only if each
of three runs sustains it. (a) marks an earlier build.

| Target | Figure | Result |
| --- | --- | --- |
| 16 x 1, `peak` 5M/s and `contended` 1.75M/s | 3.1M/s and 0.92M/s, twice each | Both missed |
| `contended` under 3x the cost of `peak` | 2.7x on nine local nodes; 3.4x by saturated rates on 16 x 1 | Missed on 16 x 1 |
| 16 x 1, `checkout`, `pools`, `bursts`, `random-ids` 2.5M/s | Sustained in 2 of 3, 2 of 3, 0 of 2 and 1 of 2 runs | Missed |
| 12 x 8, 20M/s and 7M/s | 11.5M/s at 610 ms; 4.8M/s at 1,409 ms. On other VMs (a): 21M/s at 502 ms for 20 s; 7.05M/s at 397 ms for 12 s | Both missed |
| 24 x 8, 35M/s and 12M/s | 22.8M/s and 7.9M/s, twice each | Both missed |
| 48 x 8, 60M/s and 22M/s | 39.9M/s and 14.4M/s, once each | Both missed |
| 96 x 8, 100M/s and 36M/s | 100.4M/s at 1,180 ms; 20.3M/s at 492 ms | Both missed |
| 48 x 1, 11M/s and 4M/s | 8M/s for 10 s (a). A run of 60 s at 8M/s had no result when it was stopped after 96 s. `contended` committed 1.31M/s of 2.1M/s, and 0.4% of its outcomes were unknown | Both missed |
| 192 x 1, 24M/s and 7M/s | 12M/s for 15 s; 1.7M/s and 2.1M/s, saturated | Both missed, and no better than 0.2.0 |
| 576 x 1 | | Not run |
| 1.6x per doubling, by the medians | `peak` 2.0x, 1.8x, 2.1x; `contended` 1.5x, 1.8x, 1.4x | Met for `peak` only |
| `single-hot` and `pools` from 24 to 48 | On 24, 45M/s and 36M/s for 7 s (a) | Not run on 48 |
| Growth from 12 to 48 at 800 ms, to 80% of a new cluster | 485 ms; then 47.2M/s at 598 ms for 12 s | Met in one run |
| Busiest node's exchange bytes at most 2x the median's | 1.02x and 1.03x, in the simulator | Met |
| 95% of capacity at 2x overload, at most 1.05 sends | 16 x 1: 3.53, 3.33, 2.57M/s with 1.015, 1.029, 1.052 sends; `contended` 1.02 to 1.14M/s with at most 1.023. 24 x 8, once: 19.8M/s with 1.099; `contended` 10.6M/s with 1.021 | Missed for `peak` in two of four runs |
| From idle to 90% of capacity, 500 ms from the third second | 16 x 1: 352, 360, 346 ms. 24 x 8: 366 ms | Met; one run on 24 x 8 |
| 16 x 1 hold 3M/s with 60% of one machine stolen | 2.01, 2.02, 2.97M/s, on VMs that committed 2.3 to 2.8M/s without it | Missed |
| 24 x 8 keep 85% with one such machine per row | 28M/s at 428 ms, with 10M accounts (a) | Not run on the final code |
| [Pause, kill, isolate](followers.md#faults-on-separate-machines) a node: 500 ms | 16 x 1: 365 and 471 ms at most, in two runs. Isolation only at 95% of capacity: 1,647 and 451 ms | Two met; not run on 24 x 8 |
| The same for the leader: 750 ms | 504 and 455 ms at most | Two met; isolation not run |
| A paused node serves within 10 s | 3.1 to 6.0 s | Met |
| No replica over 2 s behind at 95% of capacity | 4 blocks on 16 x 1 | Met; not run on 24 x 8 |
| An HTTP flood at most doubles the p99 | 16 x 1: from about 245 ms to 313, 375 and 305 ms. 24 x 8: 274 ms | Met |
| 500 Rust clients at 2M/s, 450 ms | 16 x 1: 8,094, 1,130, 9,830 ms. 24 x 8: 315 ms | Missed on 16 x 1 |
| 2,000 HTTP connections at 2M/s, 450 ms | 16 x 1: 1,475, 1,991, 367 ms. 24 x 8: 289 ms | Missed on 16 x 1 |
| 2M/s for 30 minutes with [the archive](archive.md), 400 ms | About 340 ms for five minutes; 1.86M/s overall | Missed |
| Afterwards, a restart within 10 s and an empty disk within 60 s | 9.3 s without load; not ready after 4 minutes | Not shown; missed |
| Growth from 12 to 24 in 90 s; the archive costs 10% | 56 s (a) | Not run on the final code |
| A restore of 40M accounts in 3 minutes | 190 s | Missed |
| The same rate of random IDs at 3x and 10x the filters' memory | 280k/s and 141k/s | Missed |
| `random-ids` with the archive, 2M/s | 1.38M/s | Missed |
| The indexer keeps up, at a cost of 10% in p99 | Lags of 7.6, 3.2 and 3.4 s; 15%, 36% and 9% | Missed in two of three runs |
| 15x TigerBeetle | 11 to 12x by rate, and 9 to 10x by CPU time | Missed |

The first rates saturated every cluster but one. On 48 x 8, three siblings were among the slowest VMs, and took turns as the follower
([next steps](scaling.md#eight-core-machines)).

### Other machines

`10bdb22` ran by the same method on other VMs, for 60 s unless stated.

| Machines x cores | Workload | Offered/s | Committed/s in each run | p99 in each run, ms |
| --- | --- | --- | --- | --- |
| 16 x 1 | `peak` | 3.5M | 3.46M, 3.46M | 352, 315 |
| | `contended` | 1.25M | 1.05M, 1.20M | **12,780**, 315 |
| 12 x 8 | `peak` | 16M; 20.3M | 12.8M; 15.2M | Saturated |
| | `contended` | 6M; 7.4M | 5.7M; 6.1M | 369; saturated |
| 24 x 8 | `peak` | 36M | 35.6M, 27.1M, 28.4M | 401, **19,792**, **17,957** |
| | `contended` | 13M | 12.4M, 12.3M, 10.4M | 367, 483, **15,991** |
| 48 x 8 | `peak` | 66M | 65.3M, 65.3M, 55.4M | 426, 461, **17,170** |
| | `contended` | 23.2M | 22.0M, 18.0M | **590**, **16,646** |
| 96 x 8 | `peak` | 102M | 100.9M, 98.9M, 100.6M | **502**, **1,909**, **655** |
| | `contended`, 12 s | 30M; 37M | 27.9M; 20.4M | **545**; saturated |

There, 0.2.0 committed 3.03M/s and 0.90M/s on 16 x 1, and 39.5M/s and 7.0M/s on 48 x 8.

The later, lower figures could also be a regression. So I alternated the builds on the same machines:

| Machines and load | `10bdb22` | `4e007bc` |
| --- | --- | --- |
| 16 x 1, `peak` 3.8M/s for 30 s: committed, M/s | 3.34, 3.76 | 3.60, 3.26 |
| 16 x 1, `contended` 1.8M/s for 40 s | 1.14, 1.22 | 1.31, 1.16 |
| Nine local nodes, `peak` 3M/s: CPU-s/M | 2.06, 2.00, 2.20 | 1.99, 2.04, 1.93 |
| The same: p99, ms | 655, 586, 1,008 | 639, 774, 627 |
| Three local nodes, 10M accounts, overloaded by 2M/s for 30 s: committed, M/s | 1.53, 1.52, 1.58 | **0.79, 1.04, 1.25** |
| The same: longest commit gap, s | 0.6, 1.0, 1.3 | **10.5, 8.6, 6.7** |

The last two rows are an open regression. `ff78805` already has it (1.28M/s and 4.1 s, once). With only the wider [admission window](admission-window.md) (`f1ddecf`) undone,
two runs committed 1.62M/s and 1.94M/s, with gaps of 2.2 and 0.3 s. A wider window gained 22% on 12 x 8, so it should depend on idle cores, or be reverted. The two builds were not compared on eight-core machines, so it may also explain their saturated runs.

## Runs of 60 s at `981ab1c`

Each node is a VM with one or eight AMD EPYC cores and 4 GiB per core, and the generators have VMs of their own. The ledgers have 40M accounts.
The MTU is 60,000 and the round trip about 2 ms. Traffic is tunnelled on the nodes' own cores, which limits a machine to 230 to 450 MB/s.
The VMs share their hosts, and several of these clusters ran concurrently. The hosts took 2 to 4% of the median VM's CPU time, and up to 38% of single VMs'.
The commit is `981ab1c`. Every run was verified with no violation.

```sh
mergeledger init topology.toml --output-directory deployment    # then `start` on each node, and `bootstrap`
mergeledger bench --profile deployment/admin.toml --workload peak --accounts 40M --rate 23M \
    --warmup 3s --duration 60s --threads 6 --generator-count 5 --generator-index 0   # and 1 to 4
```

Each pair of a `peak` run and a `contended` run had a new ledger, and lasted 60 s each. After a run that was not sustained, the next one
offered less. Every run is listed, in order. A bold p99 is not sustained.

| Machines x cores | Workload | Offered, M/s | Committed, M/s | p99, ms |
| --- | --- | --- | --- | --- |
| 16 x 1 | `peak` | 4.0, 3.1, 3.1 | 3.37, 3.07, 3.07 | **12,780**, 381, 365 |
| | `contended` | 1.4, 0.92, 0.92 | 1.00, 0.89, 0.89 | **27,001**, 365, 334 |
| 12 x 8 | `peak` | 20.3, 13.2, 11.6 | 10.3, 12.8, 11.5 | **33,292**, **1,589**, **610** |
| | `contended` | 7.4, 5.1 | 5.5, 4.8 | **23,986**, **1,409** |
| 24 x 8 | `peak` | 35.5, 23.1, 23.1 | 24.5, 22.8, 22.8 | **20,447**, 362, 350 |
| | `contended` | 12.7, 8.4, 8.4 | 9.1, 7.9, 7.9 | **22,413**, 385, 348 |
| 48 x 8 | `peak` | 61.0, 40.3 | 43.8, 39.9 | **17,302**, 367 |
| | `contended` | 23.2, 15.1 | 14.9, 14.4 | **25,428**, 420 |
| 96 x 8 | `peak` | 101.5, 89.3, 78.6 | 100.4, 88.3, 77.7 | **1,180**, **594**, **573** |
| | `contended` | 37.9, 24.6, 21.4 | 20.1, 23.3, 20.3 | **28,574**, **532**, 492 |

About 1% of `peak` and 5% of `contended` are refused for insufficient funds, so a cluster that keeps up commits less than is offered.
A p99 of seconds is the queue of an open-loop generator in front of a saturated cluster. A few slow machines can decide the capacity:
[other sets of VMs](#other-machines) committed up to 50% more.

![Committed payments per second against the number of eight-core machines](../docs/images/growth.svg)

Release 0.2.0 (`e72dacc`) was offered the first rates on the same VMs, once for 15 s. The 16 committed 2.60M/s of `peak` and 0.96M/s of
`contended`, and the 24 committed 20.8M/s and 8.5M/s.

Many one-core machines gain less (`4e007bc`, single runs). For 15 s, 192 of them kept up with 12M/s of `peak` at a p99 of 461 ms, and committed
13.3M/s of 18M/s, and 10.6M/s of 24M/s. Saturated with `contended`, they committed 1.7M/s and 2.1M/s, and 48 of them 1.3M/s.

### Sizing

These rates are about 80% of the worst run above, which leaves room for a slow machine. They are derived, so confirm them with `bench` on your hardware.

| Machines x cores | One leg, few refusals (`peak`) | Several legs, balances that run out (`contended`) |
| --- | --- | --- |
| 16 x 1 | 2.4M/s | 0.7M/s |
| 12 x 8 | 8M/s | 3.8M/s |
| 24 x 8 | 18M/s | 6M/s |
| 48 x 8 | 32M/s | 11M/s |
| 96 x 8 | 62M/s | 16M/s |

A shard executes on one core at a time, so a row uses at most as many cores for execution as the ledger has shards. A ledger of 60 shards
therefore cannot use more than about 24 eight-core or 180 one-core machines. The [default `shard_count`](../docs/operations.md#deployment) fits the initial size:
set it in the topology if the cluster will grow several times over.

A ledger of 60 shards grew from 12 to 48 eight-core machines at 10M/s, and its worst second had a p99 of 485 ms. In runs of 12 s, it then
kept up with 36M/s at a p99 of 449 ms, and with 48M/s at 598 ms.

### Other traffic

Each value is one run.

| Machines x cores | Traffic | Offered/s | Duration | p99, ms |
| --- | --- | --- | --- | --- |
| 16 x 1 | `checkout` | 2.53M | 60 s | **13,631**, 383, 317 |
| | `pools` | 2.53M | 60 s | **9,437**, 332, 299 |
| | `bursts` | 2.53M | 60 s | **6,652**, **506** |
| | `random-ids` | 2.53M | 60 s | **17,433**, 330 |
| | `checkout` with 30% random IDs | 2M | 15 s | **6,226**, 424 |
| | `single-hot --run-dry`, with 20% refusals | 2M | 15 s | 324, 283 |
| | `payroll` | One burst | | 216, 220, 213 |

[Release 0.3.0](#release-030) has the runs with overload, faults and many callers.
