# What the fixes of 0.4.0 cost in steady state

Each bug's file has its own costs. This compares whole builds, without faults.

`be566a7` against `030b3f4`, release builds, alternately, three runs each, on one otherwise idle machine with 32 AMD EPYC cores. For each workload, a run starts `local start`
with three nodes, and runs `bench --workload W --accounts 1M --rate 1M --duration 12s`.

| Figure | be566a7 | 030b3f4 |
| --- | --- | --- |
| `peak`, p99 in ms | 249, 247, 247 | 251, 252, 252 |
| `peak`, the reads' p99 in ms | 42, 46, 46 | 45, 47, 45 |
| `contended`, p99 in ms | 279, 274, 274 | 279, 276, 276 |
| CPU seconds of both workloads, with the generator | 134, 116, 114 | 121, 128, 122 |

Both builds sustained the rate in every run. The p99 of `peak` is 2 to 5 ms higher. The median CPU time is 5% higher, which is within the spread of be566a7.
This is far below capacity, so it says nothing about the highest rate, nor about HTTP or an archive. An earlier comparison, with `e399860`, showed no difference beyond the spread.
