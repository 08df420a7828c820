# Where the time goes at full size

## Questions

One 32-core machine sustains 500,000 to 750,000 writes/s of `national` on three replicas. It cannot answer these:

1. What do twenty four-core machines in five rows and three regions sustain, and what do they wait for at 2.5M writes/s?
2. Why does an eight-core machine execute only as much `peak` as one local core?
3. After each large change of routes, flow control or cost: what is the next bottleneck there?
4. For 0.6.0: what do they sustain for 60 s with half of the load over HTTP, and how long does a payment take through the loss and return of a region?

## Method

Twenty four-core AMD EPYC VMs form five rows with 60 shards and 40M accounts. Two rows are in each of two regions, and one in the third; the round trips are 10, 30 and 35 ms.
Five eight-core VMs generate `national` with Rust clients, and one of them reads the whole feed. There is no archive. The MTU is 60,000, and traffic is tunnelled on the nodes' own cores.
Inside a region, a round trip takes 2 to 6 ms, and up to 40. The VMs share their hosts.

`scripts/time-breakdown.py` samples each machine's counters, and joins them with `mergeledger trace --raw`.

## The limit

| Resource | Count | Writes/s |
| --- | --- | --- |
| Cores | A row has 16. A write has 2.7 demands, like `contended`, whose practical floor is 0.32 us per replica. A key's filter and a fifth of two reads add about 0.1 us. | 38M |
| Links | A serving node sent 45 MB/s at 1.1M writes/s. A tunnel carries 230 to 450 MB/s. | **6M** to 11M |
| Disks | 59 MB/s kept an undisturbed machine's disk 6 to 10% busy. | 11M |

The least latency is the wait for the next cut (0 to 200 ms), 10 to 30 ms for a majority's fsync, 25 ms for the report, the Raft commit and the cut, three rounds of 2 ms, and the caller's 3 ms.
That is about 150 ms for the median, and 260 ms for the slowest 1%.

## First table: `14d9c165`

It collapsed far below the target's rate, so the target's rate and its HTTP half were not offered. Both runs were verified without a violation, and had no injected fault.

| | Three regions, 750,000/s for 25 s | The same machines without delays, 1.25M/s for 20 s | Limit |
| --- | --- | --- | --- |
| Committed per second | 404,000; about 200,000 once collapsed | 723,000 | 6M |
| A write, median; slowest 1% | 676 ms; 23.6 s | 1,196 ms; 15.3 s | 150; 260 ms |
| A balance read | 215; 1,802 ms | 276; 1,368 ms | 3 ms |
| From a flush to its report | 23; 105 ms | 17; 134 ms | 10 to 30 ms |

When half, 90% and all of the nodes had finished each phase, in ms after the cut, for the median block:

| Phase | Three regions | The median node's job | Without delays | The median node's job |
| --- | --- | --- | --- | --- |
| The cut arrives | 8, 11, 25 | | 7, 12, 28 | |
| First demands | 39, 75, 454 | 8 | 33, 185, 535 | 14 |
| Settlements' demands | 165, 251, 521 | 5 | 150, 342, 661 | 8 |
| First grants | 212, 278, 555 | 5 | 187, 398, 627 | 8 |
| Second pass | 278, 384, 566 | 2 | 260, 407, 640 | 3 |
| The block is finished, after 2 to 6 more rounds | 354, 664, 813 | 1 | 331, 590, 814 | 2 |

| The 80 cores, before the collapse | Three regions | Without delays |
| --- | --- | --- |
| Executing | 9% | 13% |
| The event loop | 3% | 4% |
| Reads, the feed and the ID check | 4% | 6% |
| Log, history, checkpoints and copied effects | 4% | 5% |
| Sending and receiving, with the tunnels and all other kernel threads | 14% | 14% |
| Taken by the hosts | 14% | 16% |
| **Idle** | **52%** | **42%** |

**The machines mostly waited for the rounds of others.** Jobs take 21 ms of a block's 354.

- **The last nodes were the slower machines.** Their hosts took 25 to 60% of their time, in stalls of 10 to 300 ms. One node was last in 40 to 60% of the rounds.
- **A row waits for each stall of each member**, in each of 8 to 10 rounds. An undisturbed row finished a block in 25 to 100 ms.
- **Substitution cost more than the stalls.** A row with a substituted node took 230 to 400 ms per block at any load: each round crossed regions, and waited for a second sibling's digest in a row that had a gap of its own.
  Four of five rows were then slower than the block interval.
- **Flow control turned that into a collapse.** Eight blocks queued, and admission shrank to a quarter, which made no round shorter.

So coordination comes first: fewer rounds, substitutes from intact rows, and fewer and larger blocks when rounds are slow.
The cost per write is second. It was 24 us over the five replicas, so 2.5M writes/s with the tunnels would need all 80 cores.

## Second table: `6a825e61`

Substitutes now lie in intact rows ([routes](routes.md)), and gateways cost a fifth. Flow control is unchanged. These are other VMs, of which three lost 27 to 40% to their hosts.

| Three regions | 1M/s, half through four eight-core gateways | 2M/s, Rust clients |
| --- | --- | --- |
| Committed per second | 804,000 | 1.69M |
| A write, median; slowest 1% | 358 ms; 5.3 s | 856 ms; 9.5 s |
| A balance read | 109 ms; 7.4 s | 178; 647 ms |
| First demands: half, 90%, last | 13, 21, 27 | 78, 294, 322 |
| First grants | 70, 84, 89 | 293, 491, 505 |
| Finished | 134, 237, 276 | 419, 645, 688 |
| Executing; other threads of the nodes; tunnels and kernel; hosts; idle | 11, 21, 11, 9, 48% | 20, 28, 14, 5, 32% |

At 1M/s the nodes kept up. The tail was one gateway, whose host took 36% of its time, and whose callers stayed with it. Each gateway sent 160 MB/s, or 1.4 kB per write with its reads.
At 2M/s a write took 19 us over the five replicas. A backlog then alternated blocks of 58 and 26 MB.

## Third table: `bd85cb1b`

This has [one controller](flow-control.md), a [cheaper executor](executor-passes.md) with two rounds less, and reads that go to a replica with their block. The VMs are a third set, in three regions, with Rust clients.
Just before, `2c2f2ac9` with the old controllers had a p99 of 5.1 s at 1.4M/s on the same VMs. Each figure is of one run.

| | 1.4M/s for 40 s | 2.5M/s for 20 s | Limit |
| --- | --- | --- | --- |
| Committed per second | 1.45M | 2.14M | 10M: a node now sends 48 MB/s at 2.14M |
| A write, median; slowest 1% | 293; 532 ms | 2.6; 8.8 s, in the callers' backlog | 150; 260 ms |
| A balance read | 80; 324 ms | 199; 1,139 ms | 3 ms |
| From a flush to its report | 28; 68 ms | 50; 150 ms | 10 to 30 ms |
| The cut arrives: half, 90%, last | 4, 5, 9 | 5, 10, 17 | |
| First demands | 18, 30, 39 | 102, 311, 360 | |
| Settlements' demands | 40, 61, 67 | 269, 498, 534 | |
| First grants | 61, 89, 97 | 326, 554, 566 | |
| Second pass | 79, 121, 124 | 362, 589, 590 | |
| Sweeps | 96, 146, 147 | 407, 609, 612 | |
| Finished | 125, 184, 289 | 450, 680, 706 | |
| Executing; other threads of the nodes; tunnels and kernel; hosts; idle | 16, 25, 11, 10, 38% | 24, 29, 13, 11, 23% | |

Overload no longer collapses. At 1.4M/s the last node was a substituted one, whose host took 40% of its time. At 2.5M/s it was one that lost 28%.

**Throughput is a fifth of the limit, and the machines are now mostly busy.** A write takes 20 us over five replicas, against a floor of about 2.

| What stands in the way | Cores at 2.14M/s | Next idea |
| --- | --- | --- |
| Execution, which every replica repeats | 19.5 | A body is encoded three times: for its checksum, its effects and its history page. Reuse the logged bytes. |
| The step after the last round, 30 to 45 ms of each block | Part of that | Encode history during the small rounds, or after the block |
| Lookups and the feed | 4.4, also at 1.4M/s | Let callers share a search, and send stored pages |
| First touches of heap pages | 2.6 | Retained history grows for 160 s, so a longer run should lose this cost. |
| Eight rounds, of which five compute for 1 to 5 ms and wait for 6 to 20 | Idle | Send the sweeps' rounds with the next block's first |

## Rejected: shorter time slices

Under load, the event loop and the sockets' threads waited for a core as long as they ran. Linux lets a thread ask for a shorter slice, which makes it preempt others when it wakes.
A script set 0.1 ms for those threads, 0.7 ms for rounds, and 3 to 6 ms for the other lanes, on all nodes in every second period of 4 s.
At 1.4M/s the median block took 202 ms with it and 179 ms without, in one run whose load varied more than that. So it was not built.

## Fourth table: `5fbb0534`, with gateways

This is 0.6.0 before its speed work, on a fourth set of VMs whose hosts took little. Half of the load passes four eight-core gateways, which are in the second region with the generators.
Their profiles name that region, so its eight nodes serve every caller. Each column is one run of 60 s on a new ledger, verified without a violation.

| | 1M/s | 2.5M/s | The same, with callers in all rows | Limit |
| --- | --- | --- | --- | --- |
| Committed per second | 997,000 | 1.82M | 1.96M | 10M |
| A write, median; slowest 1% | 201; 311 ms | 6.5; 28 s | 5.3; 23 s | 150; 260 ms |
| A balance read | 54; 125 ms | 0.6; 4.6 s | 0.3; 5.2 s | 3 ms |
| A recent lookup | 79; 194 ms | 0.7; 7.0 s | 0.6; 6.8 s | 3 ms |
| The cut arrives: half, 90%, last | 2, 3, 4 | 2, 5, 14 | The trace was lost. | |
| First demands | 10, 12, 14 | 270, 408, 466 | | |
| Settlements' demands | 18, 21, 23 | 433, 576, 614 | | |
| First grants | 25, 30, 31 | 511, 631, 651 | | |
| Last round | 39, 44, 44 | 576, 699, 706 | | |
| Finished | 50, 61, 65 | 608, 739, 812 | | |
| Of 80 cores: executing; the nodes' other threads; tunnels and kernel; hosts; idle | 8.3, 11.9, 5.6, 0.1, 54 | 18, 24, 12.5, 1.5, 24 | 19, 27, 14.4, 1.3, 18.5 | |

**Without stalling hosts, the rounds are not the limit: CPU time is.** At 1M/s a block takes 50 ms, of which the five small rounds take 14. A node that serves callers uses 2.0 cores, and another 0.8.
At 2.5M/s the serving nodes have 0.2 to 1.7 idle cores, and blocks queue behind each other. The last nodes were those, and others that lost 3 to 6% to their hosts.

| Threads, in cores | 1M/s | 2.5M/s offered, callers in all rows |
| --- | --- | --- |
| `compute` and `demand` | 8.3 | 19.2 |
| Lookups and the feed | 3.0 | 6.7 |
| Sockets | 2.7 | 5.4 |
| History and checkpoints | 1.7 | 4.0 |
| The event loop | 1.5 | 2.8 |
| The ID check | 1.0 | 2.9 |
| First touches of the heap | 1.0 | 2.1 |
| Balance reads | 0.5 | 1.4 |
| The log | 0.4 | 0.8 |

At 1.5M/s, the first region was cut off for 25 s with the sequencer's leader. Its loss delayed no payment beyond 0.9 s. Its return did: up to 4.8 s, for nine seconds.

### Certificates

The sockets' threads spent about 0.5% of a machine in P-384 arithmetic. Every connection verified its remote's certificate again every 5 s, which takes over 1 ms.
It now does so once, and again only after the trusted authorities have changed or the certificate has expired.

## Fifth table: `d72a111d`

This has [a shorter chain of rounds](round-chain.md), [cheaper execution](execution-cpu.md), [exports](stored-exports.md) and [gateways](gateway-cost.md), [load shedding](load-shedding.md) and [the append window](append-window.md).
Half of the load is over HTTP, and callers use all rows. These VMs were slower than those of the fourth table, so `5fbb0534` also ran on them, minutes later. Each column is one run of 60 s.
The new commit's runs had no violation. The other's verification was cut off.

| | 1M/s | 2.5M/s | `5fbb0534` at 2.5M/s | Limit |
| --- | --- | --- | --- | --- |
| Committed per second | 997,000 | 1.42M | 1.75M | 10M |
| A write, median; slowest 1% | 276; 537 ms | 11; 35 s | 5.8; 29 s | 150; 260 ms |
| A balance read | 56; 222 ms | 0.2; 5.3 s | | 3 ms |
| The cut arrives: half, 90%, last | 6, 7, 11 | 7, 12, 27 | 4, 8, 13 | |
| First demands | 18, 28, 35 | 676, 910, 1,030 | 103, 336, 545 | |
| Settlements' demands | 22, 35, 44 | 846, 1,056, 1,196 | 270, 510, 607 | |
| First grants | 42, 62, 72 | 903, 1,177, 1,217 | 339, 580, 637 | |
| Last round | 63, 99, 104 | 1,009, 1,284, 1,299 | 399, 618, 706 | |
| Finished | 83, 132, 258 | 1,018, 1,322, 1,342 | 436, 702, 844 | |
| Of 80 cores: executing; the nodes' other threads; tunnels and kernel; hosts; idle | 8.7, 20, 11.4, 6.1, 34 | 14.6, 25, 14.4, 8.1, 18 | 18.1, 28, 14.9, 3.1, 15.6 | |

At 1M/s, one node finished last in 94% of the blocks. The hosts took up to half of a single node's time.

**No gain in throughput shows on these machines, and a loss is not excluded.** The new commit's hosts took 8.1 cores instead of 3.1, which may explain its lower rate.
But its blocks also queued for twice as long, and it sent each payment 1.07 times, so the changes to the window are a suspect. [Alternating runs](bug-tail-1-some-writes-wait-on-idle-nodes.md) later showed no loss.

On another set, whose hosts took 9 to 10 cores, 1M/s for 35 s had a write p99 of 573 ms with `5fbb0534`, and 5.6 s with nearly the new commit. A few percent of the writes waited, from the moment when two nodes were substituted.
The guess is that their siblings' credit grew too slowly. Two runs on a third set, one of them with induced stalls, had 397 and 602 ms. This is unexplained.

### A region, and two other mixes

These ran on a fifth set of VMs, once each, with no violation and no `unknown` write. None was sustained.

| Run | Committed per second | Writes: median; p99; highest | Cores taken by the hosts: of the nodes' 80; of the generators' 40 |
| --- | --- | --- | --- |
| `national`, 1.5M/s for 80 s; the first region is cut off from second 15 to 40 | 1.49M | 0.6; 10.8; 20 s | 4.7; 14.9 |
| Hot holds, 750,000/s for 30 s | 722,000 | 261; 475; 1,851 ms | 5.9; 5.3 |
| Many refunds, 750,000/s for 30 s | 720,000 | 268; 831; 1,851 ms | 4.5; 4.5 |

The first run does not show the cost of the fault: its p99 had reached 5.7 s before it, on half idle nodes. Two generators had lost five of their eight cores, but the others also had a p99 of 7 to 9 s.
That is the same pattern as the unexplained run above, so it is an open bug, [tail-1](bug-tail-1-some-writes-wait-on-idle-nodes.md). Commits never paused for over 0.6 s.

The mixes are the generator of `national` with other shares, which no change was tuned to. 750,000/s is about half of what `national` commits on such VMs.
Hot holds: 36% holds, all on the 19 pools, which have ten times the funds; 32% captures, 2% voids, 8% merchant payments and 7% between wallets.
Many refunds: 20% refunds, 29.5% merchant payments and 2% between wallets. Both kept up with the load, and used 19 and 23 of the nodes' cores.

### What stands in the way

| Target | Measured | Obstacle |
| --- | --- | --- |
| 2.5M/s, sustained | 1.4M to 2.0M/s when overloaded; 1M/s misses the reads' p99 of 100 ms | CPU time. A write takes 22 to 28 us over five rows, and 7 to 10 more in tunnels and the kernel. 80 cores permit 32 us in all, with no slack, and the slowest node of a row saturates while a fifth of the cores idle. |
| No payment over 2 s through a region's loss and return | 4.8 s at `5fbb0534`; 20 s above | tail-1, and the catch-up from busy sources ([scale-1](bug-scale-1-region-loss-raises-latency.md)) |
| A block in 100 ms at 1M/s | 50 ms on quiet hosts, before the shorter chain; 83 ms above; 119 and 226 ms on two other noisy sets | The hosts' stalls. Each round waits for its row's slowest node. |
| 7 CPU-s/M on three local nodes | 11.7 to 12.5, from 13.5 at `5fbb0534` | No large item. At 13.5, execution had 37%, lookups and the feed 24%, sockets 10%, the loop 8%, history 8%, the ID check 7% and balance reads 5%. The largest function had 4%. Free execution would leave 8.5. |
| `peak` no dearer than in 0.5.0 | 1.58, 1.34, 1.56 against 1.89, 1.28, 1.40 | Within the noise, but a tenth more is not excluded. Not traced. |

### Thread priorities

A script switched all nodes between three settings every 7 s, in one overloaded run on noisy VMs. Each figure is the mean of 15 s, whose standard error is about 0.08M/s.

| Setting | Committed per second |
| --- | --- |
| Default | 1.51M |
| Niceness 0 for `compute`, and 2 for `demand` | 1.75M |
| `SCHED_IDLE` for lookups, history and the heap's population | 1.82M |

That is the best lead, but it was not built: such short periods may only have deferred the lookups and flushes, and an idle thread can hold a shard's lock.
