# Runs with a growing history

The runs of releases 0.1.0 and 0.2.0. [The performance page](../docs/performance.md#history) summarizes [the latest runs](#at-4e007bc).

## Method

[`scripts/benchmark-history.sh`](../scripts/benchmark-history.sh) starts one node with one core and 24
shards, and repeats `mergeledger bench` until history has the requested size. Every repetition has a new
seed, and was verified with no violation.

- The node is one row, with fsync, mutual TLS, checkpoints and 200 ms blocks, and has 1M accounts.
- The load is closed-loop, so the figures are throughput, not capacity: p50 was 0.5 to 0.8 s.
- **CPU-s/M** is the node's user and system time per million operations.
- The machine is a 32-core AMD EPYC VM with one ext4 disk, **shared with other jobs** at a load average of
  15 to 80. Successive repetitions differ by up to 30%. Two stalled for about 20 s, probably on the disk.

## Time-ordered IDs

```sh
scripts/benchmark-history.sh --millions 1000 -- --rate max --threads 2 --warmup 2s --duration 25s  # 32 GB of disk
```

Each cell is the mean of three repetitions: the second to fourth (from 55 million payments to at most 291
million), or the last three (from at least 821 million to over 1 billion). In parentheses is the one
repetition in which history passed 100 million or 1 billion.

| Run | Commit | Million payments/s, early | Late | Kept | CPU-s/M, early | Late |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `0b14329` | 2.03 (2.42) | 2.34 (2.33) | 115% (96%) | 0.30 | 0.29 |
| 2 | `4b30a5b` | 2.90 (2.94) | 2.55 (2.32) | **88% (79%)** | 0.25 | 0.27 |
| 3 | `4b30a5b` | 2.26 (2.33) | 2.61 (2.45) | 116% (105%) | 0.31 | 0.28 |
| 4, on an idle machine; stopped by a timeout at 905 million | `4b30a5b` | 2.55 (2.61) | 2.32 (2.34) | 91% (90%) | 0.27 | 0.30 |

Even on the idle machine, repetitions ranged from 2.25M to 2.67M/s with no steady trend after the first, so
a loss of up to 10% can be neither shown nor excluded. Resident memory grew
from 1.2 to 2.0 GiB, probably because a closed loop's late IDs fill the 512 MiB cache with old blocks' filters.

## Random IDs

```sh
scripts/benchmark-history.sh --millions 115 --cache-mib 16 -- \
  --workload random-ids --accounts 100000 --rate max --threads 2 --warmup 2s --duration 20s
```

16 MiB hold the filters of about 10 million IDs. This is one run. Its files
were on tmpfs, so **no disk read is in these figures**. The load average was 50 to 380, so the node had only a part of its
core, and CPU time is the more reliable column.

| Million payments | Repetitions | Payments/s | CPU-s/M |
| --- | --- | --- | --- |
| 0 to 17 | 1 | 706,000 | 1.2 |
| 17 to 22 | 1 | 235,000 | 3.3 |
| 26 to 35 | 3 | 109,000 to 194,000 | 4.7 to 6.7 |
| 40 to 49 | 6 | 25,000 to 108,000 | 6.0 to 8.1 |
| 55 to 67 | 5 | 78,000 to 132,000 | 7.6 to 8.3 |
| 88 to 106 | 6 | 100,000 to 164,000 | 5.8 to 9.1 |

Resident memory stayed at 1.25 GiB. See the [sizing rule](../docs/operations.md#random-ids), and [index-memory](index-memory.md)
for the reads per ID.

## Files and restart time

A segment holds 64 MiB, or 2.4 million single-leg payments. So a node with a whole copy of history gains 18,000 files in a day at
500,000 payments/s.

```sh
cargo run --release -p mergeledger-storage --example restart_benchmark -- DIRECTORY --segment-count 18000
```

| Files | History that they stand for | Time to open 60 shards on one thread, from ext4, in three runs |
| --- | --- | --- |
| 4,560 | 6 hours | 0.6 s |
| 18,060 | A day | 1.1 to 1.4 s |

The files' content was evicted from the page cache, but not their inodes. A restart also loads the checkpoints and replays the
log, which does not depend on the size of history.

## Bytes per single-leg payment and replica

`history_bytes` from `status`, divided by the committed and refused operations. It includes the index, the
filters and the creation of the accounts, but not the log or the checkpoints.

| IDs | History | Bytes, in each of the three runs |
| --- | --- | --- |
| Time-ordered | 1 billion | 28.0 |
| Random | 106 million | 42.8 (one run) |

## At `4e007bc`

```sh
scripts/benchmark-history.sh --millions 400 -- --rate max --threads 2 --warmup 2s --duration 15s
scripts/benchmark-history.sh --millions 50 --cache-mib 16 --node-core 16 -- \
    --workload random-ids --accounts 100000 --rate max --threads 2 --warmup 2s --duration 15s
```

The script repeats `bench` on a single node with one core and 24 shards, until history has the requested size. The load is closed-loop,
so the rates are throughput, not capacity: p99 was 0.8 to 1.8 s. Both commands ran once, concurrently, on a 32-core AMD EPYC VM at `4e007bc`.

| IDs | History, million payments | Repetitions | Committed/s | CPU-s/M | Stored bytes per payment and replica |
| --- | --- | --- | --- | --- | --- |
| Time-ordered | 0 to 177 | 4 | 2.54M to 2.69M | 0.38 to 0.40 | 28 |
| | 177 to 420 | 5 | 2.47M to 3.62M | 0.28 to 0.42 | 27 |
| Random | 0 to 20 | 1 | 1.05M | 0.82 | 42 |
| | 20 to 27 | 2 | 204k to 219k | 4.5 to 4.7 | 42 |
| | 27 to 50 | 9 | 130k to 161k | 5.9 to 7.6 | 43 |

Resident memory was 1.7 to 2.1 GiB with time-ordered IDs, and 1.3 GiB with random ones.

The cache of 16 MiB holds the filters of about 8 million random IDs, so those rows show the cost past the [sizing rule](../docs/operations.md#random-ids).
The index fitted in the page cache, so they exclude most of the disk's own cost.
