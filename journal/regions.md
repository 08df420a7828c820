# Regions, and the command that tests them

**Problem.** Rows in three regions already survived a region's loss, but nothing knew the regions. `init` could put three of five rows into one,
a caller chose its row at random, and `status` counted only machines. No command in the repository could delay traffic at the rates of a benchmark.

## The region belongs to the row

| Option, compared by reasoning | Result |
| --- | --- |
| A region in each node's record | It permits a row across regions, whose every round crosses them. Every check would first have to rule that out. |
| **A region per row** | Chosen. The topology still names it per node, and `init` derives the rows. |
| A limit on voters per region | Not needed. Five rows get one voter each, and three rows at most two of five, so the voters inherit the rows' placement. |
| Refuse two regions | Rejected. The operator would omit the names, and lose the `status` line that says that no region may fail. |
| Refuse a profile whose region has no rows | Rejected. Renaming or removing a region would then stop its callers at their next start. |

## Measured round trips

A node flushed 12 ms before the *arrival* of a cut, plus its certification time, which counted as at most 40 ms. With the nearest region lost, a cut arrives up to 52 ms after the leader has made it,
and a report takes 17 ms. So batches missed their cut. A node now takes the phase from the leader's timer, which each push announces, and adds the round trip to the leader's row.
In the load model, p99 without one region fell from about 505 to 384 ms. A client likewise uses each node's round trip for its slots, instead of the nearest node's.

| Source of the round trip, compared by reasoning | Result |
| --- | --- |
| A setting | It can be wrong, and one value does not fit three pairs of regions. |
| Acknowledgements of entries | They include an fsync and the queue, and an idle node has none. |
| Probes of their own | More frames, also at the leader of 1,000 nodes. |
| **A timestamp per second in frames that are sent anyway** | Chosen. The minimum of six, over a row's nodes that are not substituted, shows distance and not load. |

The first version kept 32 samples. It then ignored a new delay for 32 s, and the leader substituted nodes as if the rows were near.

## A clean stop

A stopping leader just left its group, so its successor waited for the election timeout. It now tells a voter of another row to campaign, because its own row may be stopping too.
In the sequencer's simulation, the gap between cuts stays below 260 ms at every phase. A stopping node also tells its clients to prefer others, and answers what it has accepted, for at most 1 s.

It still leaves the group at once. Leaving after the drain was rejected by reasoning: a draining node would accept the handover of its row's other voter, and then exit with it.

## The fault table

`tests/system/benchmark_faults.py` has the bounds of [Testing](../docs/testing.md#faults-across-regions). They were fixed before any change of flow control.

The kernel has no `netem`, and the Python relay of the system tests ends TCP at each hop. So each host is a network namespace with one TUN device,
and `delay_router` forwards their packets. It also drops them, which makes a crash silent, as a power loss is.

A window's p99 cannot be computed from each second's. So `bench` counts each second's outcomes above 500 ms, which decides the bound exactly.

The first runs were at `9d2eb123`, with `contended` at a fixed 100,000/s on 500,000 accounts, one run each on a busy machine.

| Scenario | Committed, % | Gap, ms | p99, ms | Maximum, ms | Late windows |
| --- | --- | --- | --- | --- | --- |
| No fault | 96.1 | 212 | 369 | 655 | 0 |
| Region 0; 1; 2 | 95.8; 96.0; 96.0 | 740; 733; 717 | 522; 481; 453 | 1,221; 1,188; 1,028 | 6; 1; 1 |
| Rolling restart | 95.9 | 836 | 512 | 1,237 | 1 |
| Emptied node | 96.0 | 249 | 395 | 799 | 0 |

Later runs had `contended` at 385,000/s, which was 60% of the capacity of `14d9c165`, on 1M accounts. Each is one run, on reserved cores of a machine whose other cores were saturated.

| Commit | Scenario | Committed, % | Gap, ms | p99, ms | Maximum, ms | Late windows |
| --- | --- | --- | --- | --- | --- | --- |
| `14d9c165` | No fault | 96.3 | 239 | 346 | 635 | 0 |
| | Two nodes | 54.4 | 27,210 | 74,449 | 78,119 | 11 |
| `dad28459` | No fault | 96.2 | 225 | 344 | 594 | 0 |
| | Region 1 | 96.1 | 297 | 457 | 864 | 2, both before its return |
| | Two nodes | 95.8 | 348 | 1,966 | 3,572 | 4 |
| `dab0ee60` | No fault | 95.6 | 546 | 3,310 | 5,046 | 3 |
| | Rolling restart | 93.2 | 1,496 | 23,462 | 28,180 | 10 |
| `cdfd31d3` | No fault | 96.2 | 223 | 344 | 602 | 0 |
| | Rolling restart | 96.1 | 401 | 424 | 1,040 | 0 |

The runs of `dab0ee60` had the old admission controllers, and a load average of about 140. Their failure without a fault was not traced.

At `cdfd31d3`, five rows without a fault carried `national` at 60,000/s with early cuts, at a p99 of 214 ms. The slow node and both faults of five rows have no completed run.

### On four cores

With the changes of `aa1f2a11`, five more scenarios ran once each, with two nodes on most cores of a busy machine, 300,000 accounts and fixed rates far below 60% of the capacity.
They had no baseline, so the committed share was not compared. The other scenarios, and each one's other workload, did not run.

| Scenario | Load | Gap, ms | p99, ms | Maximum, ms | Exceeded bounds |
| --- | --- | --- | --- | --- | --- |
| `rolling-restart` | `national`, 60,000/s | 527 | 578 | 1,114 | None |
| `emptied-node` | `national`, 60,000/s | 395 | 408 | 856 | One late window, a minute after the fault |
| `slow-node` | `contended`, 80,000/s | 251 | 442 | 791 | One late window, 10 s after the fault's start |
| `five-rows-two-nodes` | `contended`, 80,000/s | 693 | 668 | 1,294 | The window of the return, with seconds of up to 963 ms ([listed-26](bug-listed-26-return-of-a-region-exceeds-the-latency.md)) |
| `five-rows-region-and-node` | `national`, 40,000/s | 40,748 | 30,147 | 30,671 | Unknown and unsent writes, failed reads, and both latencies |

No run had a violation, and all ended `healthy`. The first two late windows were not traced.

The last scenario stops three of five rows for 30 s. It was written for [changing the rows](changing-rows.md), which was withdrawn, so it cannot hold.
Why its gap lasted 10 s beyond the fault is not known. After outages of 20 and 15 s, instead of 90 and 30 s, that took 2 s.
