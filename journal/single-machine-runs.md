# Runs on one machine

The runs of each release, from 0.1.0 to [0.5.0](#050-at-05736d2d-beside-040). [The performance page](../docs/performance.md#one-machine) has the current figures.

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

[The nine-node comparison](#nine-nodes-beside-earlier-versions) also ran at `a591a16`, with steps of 6 s, on another idle VM:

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
1.25 to 1.52 CPU-s/M, against 1.37 to 1.50 under `e72dacc`. In the runs at `4e007bc`, the unchanged `e72dacc` and `9972fa1` took 20% and 40% more
CPU time than then, so the machine was slower. But overload has [also regressed](performance-runs.md#other-machines).

## At `4e007bc` and `6e3b58c7`

The nodes and the generator share a 32-core AMD EPYC VM and its one disk, over loopback. Each node has one core, and each
run a new cluster. Every run was verified with no violation. These runs compare costs, and are not capacities.

### Three nodes

```sh
scripts/benchmark-local.sh --pin -- --accounts 10M --rate 1.5M --warmup 1s --duration 15s
scripts/benchmark-local.sh -- --workload national --accounts 8M --rate 250k --duration 20s
```

The VM was otherwise idle, and the versions alternated. For `national`, the nodes are not pinned, and CPU-s/M is per million writes, with their reads.

| Load | Version | p99, ms | CPU-s/M | Node RSS, GB | Bytes written per payment, all nodes |
| --- | --- | --- | --- | --- | --- |
| `peak`, 1.5M/s | `6e3b58c7` | 336, 336, 356 | 1.39, 1.51, 1.60 | 2.0 | 195 to 197 |
| | 0.4.0 (`29d8d292`) | 328, 354, 332 | 1.36, 1.57, 1.45 | 2.0 | 197 to 201 |
| `national`, 250,000/s | `6e3b58c7` | 279, 276, 279 | 32.2, 30.0, 31.9 | 3.0 | 640 to 675 |

### Nine nodes, beside earlier versions

```sh
scripts/benchmark-local.sh --binary BINARY --nodes 9 --pin -- --workload peak --rate 3M --accounts 6M --warmup 2s --duration 10s
```

The versions alternated, and each value is one run. Other jobs kept the load average at 3 to 16. `9972fa1` is the first complete version.

| Load | Version | Committed/s | p99, ms | CPU-s/M |
| --- | --- | --- | --- | --- |
| `peak`, 3M/s | `4e007bc` | 2.97M in each | **631**, **627**, **737** | 2.02, 1.96, 1.93 |
| | 0.2.0 (`e72dacc`) | 2.97M, 2.97M, 2.87M | 485, **545**, **1,237** | 1.75, 1.77, 1.97 |
| | `9972fa1` | 2.55M, 2.97M, 2.97M | **2,408**, **655**, **688** | 1.70, 1.63, 1.76 |
| `contended`, 1M/s | `4e007bc` | 0.96M in each | 444, 467, 430 | 4.85, 5.52, 5.26 |
| | 0.2.0 (`e72dacc`) | 0.96M in each | 324, 377, 332 | 5.71, 6.01, 6.03 |
| | `9972fa1` | 0.46M, 0.39M, 0.44M | **11,141**, **18,481**, **15,008** | 10.0, 11.2, 10.9 |

By the medians, `contended` takes 12% less CPU time than under 0.2.0, and 52% less than under `9972fa1`.
`peak` takes 11% and 15% more. On this one disk, the median p99 is about 100 ms above that of 0.2.0.

### TigerBeetle 0.18.2

```sh
scripts/benchmark-tigerbeetle.sh ./tigerbeetle --account-count=1000000 --transfer-count=3000000 --clients=4
scripts/benchmark-local.sh --pin -- --accounts 1M --rate 2M --warmup 2s --duration 20s
```

Both have three one-core replicas, 1M accounts, and 80% of payments on 300 accounts. They alternated on the same cores and disk.

| System | Committed/s | p99, ms | CPU-s/M | Bytes written per payment |
| --- | --- | --- | --- | --- |
| mergeledger, 2M/s offered and not sustained | 1.66M, 1.66M, 1.80M | 6,128, 5,702, 3,260 | 1.74, 1.72, 1.62 | 182 |
| TigerBeetle `aea893f` (0.18.2), closed loop | 133k, 145k, 148k | 545, 515, 469 | 16.7, 15.9, 15.6 | 5,400 |

mergeledger commits 11 to 12 times as many payments, and TigerBeetle takes 9 to 10 times the CPU time per payment.

- TigerBeetle also maintains secondary indexes for queries, which mergeledger leaves to its [indexer](../docs/statements.md).
- It is a release build from source, with a 4 GiB grid cache, a 2 GiB account cache and no balance history. Its client count was
  not tuned, and its latency is per batch of 8,189 transfers. Its benchmark has no limits, refusals, reads or TLS.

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

## 0.5.0 at `05736d2d`, beside 0.4.0

An idle 32-core AMD EPYC VM, and three alternating runs, each on a new cluster. Every run was verified with no violation.
The first table has three one-core nodes and `--accounts 1M --warmup 1s --duration 6s`, and all its runs were sustained.

| Load | 0.4.0: CPU-s/M | p99, ms | `05736d2d`: CPU-s/M | p99, ms |
| --- | --- | --- | --- | --- |
| `peak`, 1.5M/s | 1.27, 1.18, 1.21 | 342, 319, 315 | 1.24, 1.41, 1.31 | 326, 340, 330 |
| `contended`, 500k/s | 3.77, 3.65, 3.74 | 311, 307, 307 | 3.50, 4.32, 3.80 | 305, 332, 315 |
| `checkout`, 1M/s | 1.63, 2.09, 1.96 | 307, 332, 322 | 1.79, 2.02, 1.83 | 311, 328, 311 |
| `peak`, 50k/s | 6.41, 7.01, 6.24 | 232, 234, 232 | 6.15, 6.29, 6.81 | 234, 234, 237 |
| The same with 40 ms blocks | 16.26, 18.99, 18.02 | 65, 65, 65 | 14.21, 14.92, 15.33 | 62, 65, 65 |
| The same with 200 ms blocks and `--min-block-interval 5ms` | | | 41.4, 40.6, 46.0 | 18, 17, 22 |

The slope between the two block intervals gives a fixed cost of 6.6, 7.1 and 7.0 ms per node and block, against 8.1, 9.9 and 9.7 ms.
The three workloads show no gain over 0.4.0: the ranges overlap, and the median of `peak` is 8% higher.

`national` ran on three unpinned nodes, without a warm-up. The runs after the first three were on a second such VM. "HTTP" is half of the requests, through two gateways.

| Load | Sustained | Committed/s | Write p50; p99, ms | Balance read | Recent lookup | CPU-s/M: nodes | Gateways | Generator | Largest RSS, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 750k/s, 24M accounts, 15 s | Yes | 812k | 184; 289 | 27; 56 | 14; 50 | 12.9 | | 4.2 | 5.6 |
| | Yes | 781k | 182; 285 | 28; 54 | 14; 50 | 13.0 | | 4.3 | 5.7 |
| | Yes | 837k | 191; 299 | 31; 67 | 17; 59 | 13.3 | | 4.4 | 5.8 |
| 1.25M/s, 40M accounts, 15 s | No | 1,313k | 247; 467 | 57; 123 | 26; 96 | 12.8 | | 4.5 | 8.5 |
| | No | 930k | 1,606; 10,813 | 56; 227 | 28; 197 | 14.3 | | 5.3 | 7.9 |
| | No | 1,240k | 1,180; 3,899 | 119; 1,057 | 79; 395 | 14.5 | | 5.6 | 8.6 |
| HTTP, 300k/s, 10M accounts, 10 s | Yes | 334k | 176; 289 | 31; 65 | 24; 69 | 18.6 | 19.3 | 16.3 | 3.0 |
| | Yes | 347k | 191; 313 | 42; 80 | 35; 86 | 20.8 | 19.3 | 16.5 | 3.0 |
| | Yes | 322k | 177; 289 | 32; 67 | 24; 70 | 19.6 | 19.9 | 17.0 | 3.0 |
| HTTP, 600k/s, 20M accounts, 10 s | No | 652k | 422; 684 | 84; 289 | 111; 428 | 15.9 | 12.3 | 11.8 | 5.1 |
| | No | 655k | 276; 457 | 55; 150 | 59; 231 | 15.5 | 12.2 | 11.6 | 5.2 |
| | No | 668k | 332; 586 | 53; 186 | 52; 242 | 14.8 | 12.8 | 12.2 | 5.3 |

The HTTP load that collapsed at `99767588` is now sustained, at a quarter of the gateways' CPU time. At 600k/s, all processes together used 26 of the 32 cores.
At 1.25M/s they used 18 to 24, and the nodes wrote 506 to 687 MB/s to the one disk. These runs do not show which resource limited them.
Over the three repetitions on the second VM, its CPUs waited 58, 86 and 13 s for the host's.

`scripts/benchmark-http.sh --seconds 2 --connections 64`, with these five rows:

| Operation | Per second | p99, ms | Gateway, µs | Nodes, µs |
| --- | --- | --- | --- | --- |
| Single payment | 20,000 | 259, 261, 262 | 42.8, 38.0, 36.0 | 6.4, 5.9, 6.3 |
| Single read with `min_block` | 20,000 | 16, 16, 16 | 53.3, 48.3, 44.5 | 2.9, 2.7, 2.2 |
| Payment, in batches of 100 | 200,000 | 240, 361, 239 | 3.5, 3.0, 2.8 | 3.3, 3.4, 3.1 |
| Read, in batches | 200,000 | 18, 17, 17 | 2.5, 2.3, 2.0 | 1.1, 1.0, 0.8 |
| Lookup, in batches | 100,000 | 17, 16, 16 | 4.4, 4.0, 3.3 | 2.4, 2.2, 1.8 |
