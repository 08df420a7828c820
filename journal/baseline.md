# The baseline

The tag `baseline` is commit `9972fa1`, the first at which `demo` does the whole job. Later versions
are measured against it. [The performance page](../docs/performance.md#one-machine) has the
current figures.

All runs are on an otherwise idle 32-core AMD EPYC VM with one ext4 disk, over loopback, with product
defaults. Versions alternate on the same VM. Every run had a new seed and was verified with no
violation. CPU is the node processes' user and system time during the measured step, over all replicas.

## 16 nodes, 40M accounts, `peak` at 2M/s for 60 s

```sh
scripts/benchmark-local.sh --binary BINARY --nodes 16 -- --accounts 40M --rate 2M --duration 60s
```

Each run had a new cluster. About 1% of the payments are refused for funds, by design.

| Version | Committed/s | p50 ms | p99 ms | Longest gap ms | CPU-s per million | Bytes per account and replica | Node RSS MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 1,979,441 | 170 | 270 | 239 | 1.68 | 58.1 | 505 to 619 |
| `baseline` | 1,979,409 | 190 | 457 | 422 | 2.17 | 57.0 | 517 to 626 |
| `baseline` | 1,979,425 | 181 | 291 | 251 | 2.04 | 58.4 | 499 to 607 |
| `5dcd4c4` | 1,979,405 | 184 | 309 | 244 | 2.12 | 59.1 | 501 to 614 |
| `5dcd4c4` | 1,979,405 | 173 | 272 | 207 | 1.74 | 57.4 | 497 to 620 |
| `5dcd4c4` | 1,979,387 | 181 | 371 | 399 | 2.06 | 57.4 | 497 to 621 |

The two versions do not differ by more than the baseline's own range. Creating and funding the
accounts took 29 to 35 s.

## `demo`

One run each, after the build. `5dcd4c4` also pauses a node.

| Version | 32 cores | `taskset -c 0,1` |
| --- | --- | --- |
| `baseline` | 12.9 s | 13.0 s |
| `5dcd4c4` | 12.8 s | 13.0 s |

## Three nodes with one core each, 10M accounts, `peak` for 60 s per rate

```sh
scripts/benchmark-local.sh --binary BINARY --pin -- --accounts 10M --rate 1.5M,2M,2.5M --warmup 1s --duration 60s
```

Three runs per version, each on a new cluster. Sustained means p99 at most 500 ms.

| Version | Offered rate | Sustained | Committed/s | p99 ms | Longest gap ms | CPU-s per million |
| --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 1.5M | 2 of 3 | 1.48M in each | 465, 496, 631 | 497, 460, 582 | 1.10, 1.20, 1.31 |
| `baseline` | 2M | 0 of 3 | 1.98M in each | 541, 565, 569 | 535, 540, 543 | 1.10, 1.11, 1.08 |
| `baseline` | 2.5M | 0 of 3 | 2.18M, 2.21M, 2.21M | 13,173, 12,780, 10,355 | 1,299, 999, 1,230 | 1.16, 1.15, 1.19 |
| `732bf30` | 2M | 3 of 3 | 1.98M in each | 397, 401, 401 | 321, 318, 269 | 1.11, 1.13, 1.10 |
| `732bf30` | 2.5M | 0 of 3 | 1.97M, 1.92M, 1.97M | 17,170, 22,807, 16,646 | 1,267, 476, 494 | 1.14, 1.27, 1.14 |

- The sustained rate rose from about 1.5M to 2M, through lower tail latency. CPU per payment is unchanged.
- Throughput under overload fell by about 10%, and a node's RSS at 2M/s rose from 1.4 to 2.0 GB.
- Short steps overstate capacity. With 8 s steps on another VM, `bcf377e` held 3M/s at a p99 of 465 ms
  and 0.91 CPU-s per million (one run). That is not a capacity figure.

## A later comparison on 16 nodes

One baseline run of the 16-node command, then three successive runs of `17433f3` on one cluster:

| Version | p99 ms | Longest gap ms | CPU-s per million | Node RSS MB |
| --- | --- | --- | --- | --- |
| `baseline` | 283 | 412 | 1.88 | 503 to 625 |
| `17433f3` | 537, 274, 293 | 419, 204, 428 | 1.83, 1.74, 1.74 | 1,140 to 1,267 |

This shows no gain at 2M/s, and twice the resident memory. Over the three runs, RSS stayed level while
history grew from 18.5 to 38.2 GB, and the bytes per account and replica were 56.0, 65.0 and 72.7.

## `faca6a3` on three one-core nodes, 10M accounts, `peak` at 2M/s for 60 s

```sh
scripts/benchmark-local.sh --binary BINARY --pin -- --accounts 10M --rate 2M --warmup 1s --duration 60s
```

The rows are in the order of the runs. Each had a new cluster, and no run was discarded as a warm-up.

| Version | Committed/s | p50 ms | p99 ms | Longest gap ms | CPU-s per million | Bytes written per payment | Node RSS MB | Account creation s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 1,815,117 | 362 | 9,765 | 1,106 | 1.26 | 248 | 1,537 to 1,556 | 24.4 |
| `faca6a3` | 1,979,422 | 276 | 412 | 318 | 1.20 | 212 | 2,302 to 2,339 | 15.0 |
| `baseline` | 1,979,421 | 261 | 426 | 467 | 1.08 | 245 | 1,390 to 1,428 | 20.7 |
| `faca6a3` | 1,965,840 | 291 | 1,311 | 527 | 1.23 | 212 | 2,175 to 2,186 | 14.7 |
| `baseline` | 1,729,496 | 3,260 | 12,321 | 1,424 | 1.50 | 256 | 1,503 to 1,567 | 31.3 |
| `faca6a3` | 1,979,402 | 272 | 424 | 287 | 1.16 | 211 | 2,182 to 2,206 | 17.9 |

- `faca6a3` sustained the rate in two runs of three, and the baseline in one. The baseline's other two
  runs left 2.9M and 6.7M payments unsent; `faca6a3` left none.
- The median p99 fell from 9,765 to 424 ms, but the ranges overlap: the baseline's best run equals that
  median. The rate is near both versions' capacity, where a small slowdown builds a backlog, so the
  ratio of the medians is not a speedup.
- CPU per payment shows no gain: 1.16 to 1.23 lies inside the baseline's range of 1.08 to 1.50.
- Three differences exceed the baseline's range. By the medians, a payment writes 15% fewer bytes,
  account creation takes 39% less time, and a node's RSS is 45% higher.
- `732bf30` sustained three runs of three in an earlier comparison. It did not alternate with
  `faca6a3`, so these runs do not separate a regression from the variation between VMs.

## `b4c8f74` with 2M accounts and 8 s steps

Three alternating runs per version. Steps this short do not measure capacity. The last column is the
whole VM's CPU time for a run, measured by its host, so it includes the generator and account creation.

| Version | p99 ms at 1.5M/s | Committed/s at 2.5M/s offered | VM CPU s |
| --- | --- | --- | --- |
| `baseline` | 373, 473, 356 | 1.80M, 2.31M, 1.93M | 85, 66, 72 |
| `b4c8f74` | 356, 354, 356 | 1.94M, 2.42M, 2.47M | 70, 65, 61 |

`b4c8f74` is equal or better in each pair of runs, but the versions' ranges overlap in every column.

## `a78bc67` on 16 nodes

Three runs of the 16-node command, each on a new cluster, with no baseline run on that VM:

| Version | p99 ms | Maximum latency ms | Longest gap ms | CPU-s per million |
| --- | --- | --- | --- | --- |
| `a78bc67` | 1,860, 1,012, 930 | 3,342, 2,671, 3,146 | 662, 440, 428 | 1.95, 1.88, 1.95 |

None was sustained, and each p99 is above that of every 16-node run in the sections above.

To test for a regression, each version then ran once on a new VM, the baseline first:

| Version | p99 ms | Maximum latency ms | Longest gap ms | CPU-s per million | Node RSS MB |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 489 | 778 | 367 | 1.71 | 513 to 627 |
| `a78bc67` | 270 | 336 | 203 | 1.79 | 1,138 to 1,301 |

The high p99 did not recur, which suggests the first VM as its cause. That VM's CPUs waited 1.4 to 6.8 s
per run for the host's, against 0.5 and 0.8 s here. One pair of runs shows neither a gain nor the
absence of an intermittent stall.
