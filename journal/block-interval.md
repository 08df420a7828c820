# The block interval

## Problem

A payment waits for the next cut, so a shorter interval lowers latency. But each shard pays for its
rounds, log records and reports in every block, however few payments the block has.

## Measurements

Commit `bcf377e`, three nodes pinned to one core each of an idle 32-core AMD EPYC VM, 120 shards, 10M
accounts, `peak` at 500,000 payments/s for 15 s. The intervals alternate, each run has a new cluster
and seed, and all were verified.

```sh
scripts/benchmark-local.sh --pin --block-interval 50ms -- --accounts 10M --rate 500k --warmup 2s --duration 15s
```

| Interval | Payments per shard and block | Committed/s | p50 ms | p99 ms | Longest gap ms | CPU-s per million |
| --- | --- | --- | --- | --- | --- | --- |
| 200 ms | 833 | 494,861 | 174 | 276 | 222 | 1.85 |
| | | 494,850 | 169 | 270 | 218 | 1.67 |
| | | 494,855 | 186 | 295 | 246 | 2.31 |
| 50 ms | 208 | 494,861 | 66 | 95 | 74 | 2.99 |
| | | 494,619 | 65 | 95 | 63 | 2.93 |
| | | 494,540 | 74 | 130 | 114 | 4.59 |
| 20 ms | 83 | 490,420 | 52 | 240 | 81 | 5.54 |
| | | 456,178 | 136 | 2,056 | 272 | 6.16 |
| | | 484,274 | 115 | 831 | 175 | 5.82 |

## Verdict

- 200 ms, the default, costs the least CPU per payment.
- 50 ms divides p99 by 2.3 to 2.9, for 1.6 to 2.0 times the CPU at this rate.
- 20 ms fails here: it uses over 90% of the three cores, and its p99 is worse than that of 50 ms.

Not measured: fewer shards or more cores per node at 20 ms, and the capacity at 50 and 20 ms.
