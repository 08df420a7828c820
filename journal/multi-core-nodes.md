# Nodes with several cores

## Problem

Three nodes with 8 cores each should sustain at least three times the rate of three one-core nodes,
which was 2M payments/s. On one 32-core VM they sustained 4M/s, with 5.6 of their 24 cores busy.

All runs are `peak` with 10M accounts on an otherwise idle 32-core AMD EPYC VM. Unless stated, they
are steps of 5 to 10 s, one run each. The VM and its disk differed from experiment to experiment.

## Wrong guess: a serial thread

The suspects were the event loop, the log's thread and the single connection per peer. None is the
limit. One node at 8M/s, from `/proc` and the trace of job durations:

| Threads | CPU, in cores | Share of the time with a job in flight |
| --- | --- | --- |
| Event loop | 0.42 | |
| Sockets and TLS (4) | 0.40 | |
| Compute (8) | 2.95 | 58% |
| Log | 0.15 | 41% |
| History and checkpoints (4) | 0.53 | 54% |

At 10M/s the compute lane was the first to fill (94%), in a run whose cores also waited for the host.
Validation and hashing therefore stay on the event loop.

## The disk, and checkpoints that were larger than they counted

At 5M/s the median log append rose from 2 to 14 ms, and in another run to 46 ms. Three threads that
wrote 4 MiB with direct I/O and `fdatasync` showed why: the disk took 1.3 to 1.8 GB/s for 8 s, then
390 to 590 MB/s for 22 s, then 1.5 to 2 GB/s again. A first test of only 6 GB had reported 2.2 GB/s.

The three nodes wrote 258 bytes per payment. Checkpoints are spaced so that they write a third of
the log's bytes, but that rule counted only their accounts. A checkpoint also holds the shard's
unflushed history, which is the larger part when a shard has 83,000 accounts. It now counts too.

| At 4M/s | Bytes written per payment, three replicas | MB/s |
| --- | --- | --- |
| Counting accounts | 258 | 946 |
| **Counting the whole checkpoint** | 208 (204 in a run of 60 s) | 774 |

The cost is a longer log, and so a longer replay: 1.9 instead of 1.0 GB per node. The disk still limits.

## Admission alternated between full and empty intervals

With the data on tmpfs, throughput stayed near 5.5M/s although the compute lane was idle for half of
the time. The longest gap between commits was always 430 to 520 ms. Thousands of operations admitted
and budgeted in successive intervals of one node, without any backlog:

```
before   762/761  326/1143  729/729  73/1094  776/776  327/1164  719/718
after    638/905  547/957   641/904  633/962  636/950  515/954   688/910
```

The budget was 150% of the last interval's admissions or of the mean reply rate. A rejection makes
the clients back off, so the next interval is nearly empty. That lowered the budget again, and the
clients' next burst was rejected. One rejection, such as at the start of a step, began this cycle,
and nothing ended it. An unused budget now falls by only 1/16 per 200 ms. The same binary, switched:

| Cores per node | Offered | Before: committed/s, p99 | After: committed/s, p99 |
| --- | --- | --- | --- |
| 8 | 8M | 5.23M, 4,112 ms | 7.92M, 408 ms |
| 8 | 10M | 5.55M, 5,898 ms | 8.49M, 2,048 ms |
| 1 | 2M | 1.98M, 440 ms | 1.98M, 387 ms |
| 1 | 2.3M | 1.61M, 3,457 ms | 2.28M, 406 ms |
| 1 | 3M | 1.57M, 6,849 ms | 2.45M, 2,572 ms |

So one-core nodes had the same defect, and it had passed for their CPU limit. The cost: for some
seconds after a peak, a node accepts a burst as large as that peak. A backlog still sets the budget
from the reply rate at once.

## Tried without a gain: a fixed worker for each shard

A payment costs 1.6 us of CPU on 8-core nodes and 1.2 us on one-core nodes. The guess was that a
shard's five steps per block miss the cache when they run on different cores. The variant gave task
i of a job to worker i mod n, and let idle workers steal. CPU-seconds per million at 6M and 8M/s:

| Experiment | One shared queue (kept) | A queue per worker |
| --- | --- | --- |
| Before the admission change, overloaded | 1.68, 1.67 | 1.53, 1.52 |
| After it | 1.58, 1.69 | 1.65, 1.69 |

The first difference did not repeat. The cause of the higher cost is still unknown.
