# Runs on one machine

The runs of releases 0.1.0 and 0.2.0, and [some of 0.3.0](#other-runs-of-release-030). [The performance page](../docs/performance.md#one-machine) has the current figures.

Unless a section says otherwise, figures are from an otherwise idle 32-core AMD EPYC VM with one ext4
disk. The nodes and the load generator share it, over loopback, with product defaults: 3 rows, fsync,
mutual TLS, the duplicate check, history, checkpoints and 200 ms blocks. The VM's host has other
tenants, and CPU per payment varies by about 30% between identical runs.

- The sections after the first use 120 shards, and the workload `peak`: 80% of payments touch one of 300 hot accounts, and about 1% are refused for
  funds. The load is open-loop, and latency counts from each payment's scheduled send time.
- A rate is **sustained** if p99 is at most 500 ms and no payment is unknown, unsent or `contended`.
- **CPU-s/M** is the user and system time of all node processes per million committed payments. It
  excludes the generator, account creation and verification.
- Every run had a new seed, and was verified with no violation.

[`scripts/benchmark-local.sh`](../scripts/benchmark-local.sh) produces these figures after
`cargo build --release`. Each command below needs up to 55 GB of disk under `$TMPDIR`.

## CPU time per payment

```sh
scripts/benchmark-local.sh --nodes 9 --pin -- --workload peak --accounts 6M --rate 3M --warmup 2s --duration 10s
```

Nine nodes with one core each, at commit `1b60d19`, alternately with 0.1.0. Each value is one run on a new cluster. Wire bytes
are what the nodes and the clients send per committed payment.

| Workload | Rate | CPU-s/M | With 120 shards | 0.1.0 (120 shards) | Wire bytes | 0.1.0 |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 3M/s | 1.31, 1.49, 1.39 | 1.40, 1.39, 1.31 | 1.34, 1.31, 1.26 | 83 | 95 |
| `contended` | 1M/s | 4.38, 4.68, 4.76 | 5.68, 5.69, 5.08 | 3.74, 3.96, 4.14 | 189 | 240 |
| `contended` with `--random-id-percent 100` | 0.7M/s | 5.68 | | 4.97 | 214 | 259 |
| `random-ids` | 2M/s | 1.92 | | 1.74 | 100 | 111 |
| `checkout` | 1.5M/s | 2.03 | | | 109 | |
| `pools` | 1.5M/s | 1.92 | | | 86 | |

The default for nine nodes is 60 shards. Fewer shards save CPU time when limits bind, and at low rates. [payment-cost](payment-cost.md) has each change's gain.

## 16 nodes, 40M accounts, 2M payments/s

```sh
scripts/benchmark-local.sh --nodes 16 -- --accounts 40M --rate 2M --duration 60s
```

Each run is on a new cluster, directly after the creation of the accounts, at commit `0f00f77`:

| Run | Committed/s | p50 ms | p99 ms | Longest gap ms | CPU-s/M | Node RSS MB | History GB, all nodes | Bytes per account and replica |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,979,440 | 159 | 256 | 200 | 1.94 | 1,174 to 1,304 | 18.5 | 57.7 |
| 2 | 1,979,453 | 153 | 251 | 203 | 1.72 | 1,140 to 1,301 | 18.5 | 59.0 |
| 3 | 1,979,415 | 159 | 257 | 203 | 1.97 | 1,141 to 1,304 | 18.5 | 57.4 |

All three were sustained. [baseline](baseline.md) has runs on a VM with a busier host, which were not.

Nodes keep freed memory, so RSS is a high-water mark. The last column,
`account_table_bytes / account_count` from `status --json`, counts a shard's sparse array of limits up to
its last capped account, touched or not. It rises as further runs on one cluster (`--runs`) add such
accounts to more shards, and levels off at 84 (4M accounts on 12 shards).

## Three nodes with one core each, 10M accounts, 2M payments/s

```sh
scripts/benchmark-local.sh --pin -- --accounts 10M --rate 2M --warmup 1s --duration 60s
```

Each run is on a new cluster, at commit `faca6a3`:

| Run | Committed/s | p50 ms | p99 ms | Longest gap ms | CPU-s/M | Node RSS MB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,979,422 | 276 | 412 | 318 | 1.20 | 2,302 to 2,339 |
| 2 | 1,965,840 | 291 | **1,311** | 527 | 1.23 | 2,175 to 2,186 |
| 3 | 1,979,402 | 272 | 424 | 287 | 1.16 | 2,182 to 2,206 |

Two runs of three were sustained. The nodes kept 2.3 to 2.4 of their 3 cores busy, and together wrote
about 410 MB/s. [baseline](baseline.md) compares these runs with the tag `baseline`.

## Three nodes with 1 and 8 cores each, 10M accounts

```sh
scripts/benchmark-local.sh --node-cores 8 -- --accounts 10M --rate 8M --warmup 5s --duration 60s --threads 8
```

Each run is on a new cluster, at commit `b2dca12`. The rows on tmpfs (`TMPDIR=/dev/shm`, about 55 GB)
are not durable: they show the limit without the disk. The VM had touched that memory before, because
its host is slow to supply a page for the first time.

| Data on | Cores per node | Offered rate | Sustained | Committed/s | p99 ms | Longest gap ms | CPU-s/M |
| --- | --- | --- | --- | --- | --- | --- | --- |
| tmpfs | 1 | 2.6M | 0 of 1 | 2.26M | 13,435 | 1,368 | 1.27 |
| tmpfs | 8 | 8M | 3 of 3 | 7.92M in each | 434, 451, 385 | 413, 370, 386 | 1.60, 1.57, 1.56 |
| Disk | 8 | 4M | 0 of 1 | 3.84M | 4,014 | 1,030 | 1.69 |

Without the disk, 8 cores sustain more than three times the rate of one, with 12 of the 24 cores busy.

With it, they reach the limit of the one disk that all three nodes share. A payment writes 204 bytes
over its three replicas, so that run wrote 777 MB/s. Three threads that only write and sync 4 MiB
blocks got 1.0 GB/s on average over 40 s, but under 600 MB/s for 22 successive seconds. With a disk
for each node, 8M/s would need 545 MB/s from each. [multi-core-nodes](multi-core-nodes.md) has the profile.

## Beside TigerBeetle

```sh
scripts/benchmark-tigerbeetle.sh ./tigerbeetle --account-count=1000000 --transfer-count=3000000 --clients=4
scripts/benchmark-local.sh --pin -- --accounts 1M --rate 2M --warmup 2s --duration 30s
```

Three replicas with one core each, 1M accounts, and 80% of payments on 300 hot accounts. The systems
ran alternately on the same cores and disk. Unlike in the other sections, other jobs shared the
machine, at a load average of 14 to 31.

| System | Payments/s | p99 ms | CPU-s/M | Bytes written per payment |
| --- | --- | --- | --- | --- |
| mergeledger `b2dca12`, 2M/s offered for 30 s | 1.98M, 1.87M, 1.98M | 375, **2,425**, 393 | 1.10, 1.19, 1.20 | 195 to 197 |
| TigerBeetle 0.17.8, closed loop for 15 to 20 s | 200k, 176k, 151k | 380, 397, 532 | 11.3, 13.2, 14.8 | 5,400 |

The ratio to TigerBeetle's best run is 9 to 10, in rate and in CPU time. The second run of mergeledger
was not sustained.

- TigerBeetle also maintains secondary indexes for queries, which mergeledger does not. It wrote 0.8 to
  1.1 GB/s with its cores 75% busy, so the shared disk probably limited it. The ratio of CPU time
  depends less on that.
- It is a release build from source, with a 4 GiB grid cache, a 2 GiB account cache and no balance
  history. The number of clients was not tuned, and its latency is per batch of 8,189 transfers.
- Its own benchmark always debits the hot account, and has no limits, refusals, reads or TLS.
- With 10M accounts, its three data files exceeded the 48 GB that were free, so that comparison is missing.

## Block interval

```sh
scripts/benchmark-local.sh --pin --block-interval 50ms -- --accounts 10M --rate 500k --warmup 2s --duration 15s
```

Three one-core nodes at 500,000 payments/s; ranges of three 15 s runs at commit `bcf377e`:

| Interval | Sustained | p50 ms | p99 ms | CPU-s/M |
| --- | --- | --- | --- | --- |
| 200 ms (default) | 3 of 3 | 169 to 186 | 270 to 295 | 1.7 to 2.3 |
| 50 ms | 3 of 3 | 65 to 74 | 95 to 130 | 2.9 to 4.6 |
| 20 ms | 1 of 3 | 52 to 136 | 240 to 2,056 | 5.5 to 6.2 |

## Demo

`mergeledger demo`, after the build; three alternating runs each at commit `faca6a3`, on a shared VM
whose one-minute load average fell from 12 to 4 during the runs:

| Cores | Seconds |
| --- | --- |
| 32 | 13.2, 12.6, 12.6 |
| 2 (`taskset -c 0,1`) | 13.0, 13.4, 13.2 |

## Other runs of release 0.3.0

The nine-node comparison of the performance page also ran at `a591a16`, with steps of 6 s, on another idle VM:

| Load | Version | p99, ms | CPU-s/M |
| --- | --- | --- | --- |
| `peak`, 3M/s | `a591a16` | 334, 309, 305 | 1.44, 1.33, 1.23 |
| | `e72dacc` | 319, 299, 305 | 1.48, 1.25, 1.30 |
| | `9972fa1` | 324, **541**, 436 | 1.35, 1.25, 1.30 |
| `contended`, 1M/s | `a591a16` | 287, 287, 295 | 3.86, 3.71, 3.81 |
| | `e72dacc` | 315, 307, 299 | 5.14, 4.75, 4.44 |
| | `9972fa1` | **541**, **762**, **590** | 6.85, 7.00, 6.37 |

Neither comparison shows a gain for `peak`. The gain for `contended` over `e72dacc` is 20% here, and 29% there.

After these short runs, `account_table_bytes` was 103 to 110 per account under `a591a16` and `e72dacc`. After the longer ones it was 64 to 87.
It includes the before-images of recent blocks, which here probably still covered the creation of the accounts.

The block intervals were compared at `9a57310`, with 1M accounts and 500,000 payments/s. The load average was 67 to 86, so the
performance page omits these runs.

| Interval | p50, ms | p99, ms | CPU-s/M |
| --- | --- | --- | --- |
| 200 ms | 175, 204, 247 | 293, **553**, **705** | 2.55, 2.70, 2.54 |
| 50 ms | 74, 81, 201 | 162, 166, **987** | 3.71, 4.14, 3.26 |

On an idle VM, `9a57310` sustained 2M/s on three nodes in three runs of 60 s, at 330 to 346 ms and 1.10 to 1.13 CPU-s/M. On nine nodes, `peak` took
1.25 to 1.52 CPU-s/M, against 1.37 to 1.50 under `e72dacc`. In the runs of the performance page, the unchanged `e72dacc` and `9972fa1` took 20% and 40% more
CPU time than then, so the machine was slower. But overload has [also regressed](performance-runs.md#other-machines).

## 0.5.0 at `99767588`, beside 0.4.0

An idle 32-core AMD EPYC VM, `scripts/benchmark-local.sh`, three alternating runs. No run had a violation. The first five rows have three one-core nodes, 1M accounts and 6 s.

| CPU-s/M | 0.4.0 | `99767588` |
| --- | --- | --- |
| `peak`, 1.5M/s | 1.52 (not sustained), 1.22, 1.18 | 1.29, 1.38, 1.38 |
| `contended`, 500k/s | 4.01, 4.32, 3.65 | 4.04, 4.53, 3.74 |
| `checkout`, 1M/s | 1.80, 1.89, 1.83 | 1.86, 2.17, 1.92 |
| `peak`, 50k/s | 6.58, 7.22, 6.70 | 5.86, 6.67, 6.87 |
| The same with 40 ms blocks | 16.5, 19.5, 18.6 | 13.7, 17.3, 15.4 |
| `national`, 750k/s, 24M accounts, 15 s | | 14.5, 14.0, 15.6; only the last is sustained, because reads exceed 100 ms |
| `national`, 300k/s, half through two gateways, 10M accounts, 10 s | | Collapsed to 106k, 126k and 131k/s, with a p99 of 19 to 25 s. Gateways took 76 to 83, and nodes 22 to 24. |

The slope between the two block intervals gives a fixed cost of 6.7, 9.0 and 7.3 ms per node and block, against 8.3, 10.2 and 10.0 ms.

At `d01a720e`, `national` at 500k/s on 16M accounts took 15.2, 17.4 and 14.0 CPU-s/M, and two of the runs were sustained. `f3d3e58f` had taken 24 to 31, and sustained none.
With `--min-block-interval 5ms`, three one-core nodes had a p99 of 20.7, 20.0 and 23.6 ms at 50k/s of `peak`.
