# What the fixes of 0.4.0 cost in steady state

Each bug's file has its own costs. This compares whole builds, without faults.

`be566a7` against `e399860`, release builds, alternately, three runs each, on one otherwise idle machine with 32 AMD EPYC cores. Each run starts `local start`
with three nodes, and runs `bench --workload W --accounts 1M --rate 1M --duration 12s`, first for `peak` and then for `contended`.

| Figure | be566a7 | e399860 |
| --- | --- | --- |
| `peak`, p99 in ms | 250, 248, 250 | 249, 248, 249 |
| `peak`, the reads' p99 in ms | 46, 46, 43 | 45, 45, 47 |
| `contended`, p99 in ms | 279, 276, 276 | 276, 276, 274 |
| CPU seconds of both workloads, with the generator | 137, 120, 117 | 122, 118, 115 |

Both builds sustained the rate in every run, and no difference exceeds the runs' spread. This is far below capacity, so it says nothing about the highest rate, nor about HTTP or an archive.
