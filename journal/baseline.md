# The baseline

The tag `baseline` is commit `9972fa1`, the first at which `demo` does the whole job. Later versions
are measured against it. [Performance on one machine](../docs/performance-single-machine.md) has the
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
