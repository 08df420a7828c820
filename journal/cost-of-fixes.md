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
