# A window instead of a filtered rate

[One window per node](one-controller.md) has replaced this design. Before that, the constants below were [undone](bug-known-14-overload-stops-commits.md): the window is again five shares, of which a period gets half, at 1.1 times the capacity.

## Problem

[The controller](flow-control.md) filtered a rate towards a target latency, at the slowest row's pace. Its feedback is four blocks late, and the limit
swung by a factor of three with a period of 3 s.

## Design

The leader only measures the capacity, as cost over service time at the median node, and allows 1.3 times that. Each node keeps at most seven
such shares above the watermark, and grants a quarter of the free window per period. An overloaded cluster therefore admits what a majority finishes.

## Attempts in the load model

The first version allowed 1.1 times the capacity and five shares, and granted half of the free window.

The load model, six nodes, `contended` at twice its capacity of 550,000/s. Its cost per payment grows with the block's size, so it needs even blocks.

| Variant | Decided per second | Sends per payment |
| --- | --- | --- |
| Capacity over the last 10 blocks, lowered once their median is late | 339,000 | 1.199 |
| **Over the last 2 s of service time, lowered once two blocks are long** | over 522,500 | under 1.05 |
| The same with a window of four shares | 507,000 | 1.020 |
| Six shares, a third granted per period | 338,000 to 379,000 | 1.16 to 1.17 |

In the first variant, the nearly empty blocks after a backlog replaced all samples. The estimate doubled, and the next blocks took 700 ms.
Ratios of 1.1 and 1.25 both passed. The lower one gives the shorter queue.

On 48 eight-core VMs, the first seconds after a start were slow. Nearly empty blocks are mostly fixed cost, so they understate the capacity.
Each sample is now weighted by its cost.

## The first window was itself a slow state

Twelve eight-core VMs held 20M/s at 416 ms, but committed 15.5M/s of 40M/s. The slowest node was 25 to 44% idle.

My first guess was duplicate traffic: entries that are fetched or resent while still in flight. Counters showed that they were under 2% of the bytes, and
twelvefold timeouts gained nothing. The traces showed two other things. The fastest row's block latency stayed near 225 ms on both
machine sizes, and consecutive blocks differed in cost by up to ten times.

With L blocks above the watermark, a node admitted 1.1 x 5 / (L + 3) of the measured capacity. Once blocks overlap, that measurement is only the admitted rate.
So from L = 3 on, the rate fell until blocks no longer overlapped, and the pipeline was unused exactly when a backlog needed it.
Each step of the watermark also changed the next block by half, on all nodes at once.

To compare variants on the same VMs, every process changed its parameters each 8 s by the wall clock, during one overloaded run. Cells are the committed
millions per second, in each of three or four turns.

| Shares, divisor, ratio | 12 x 8 with four siblings per row, `peak` | 12 x 8 with two, `peak` | 16 x 1, `peak` | 16 x 1, `contended` |
| --- | --- | --- | --- | --- |
| 5, 2, 1.1 | 22.5, 18.4, 17.5 | | 3.15 to 3.43 | 0.87 to 1.21 |
| 10, 6, 1.1 | 25.1, 22.5, 17.2 | | 3.00 to 3.67 | |
| 10, 6, 1.3 | 25.7, 23.2, 22.6 | 19.5 to 21.1 | 2.81 to 3.57 | 1.10 to 1.12 |
| **7, 4, 1.3** | | 20.1 to 23.0 | | 1.07 to 1.42, and 0.53 as the load ended |

The last has the shorter queue. The cost is an overloaded block's latency, which rises from about 0.25 s to 0.5 s or more. `peak` on 16 x 1 gains nothing,
because three slow VMs that were siblings had no idle time. Nor did a cluster that [one slow link](replica-placement.md#two-siblings) limited: 9.5M/s against 10.9M/s.

## Rejected

- **Sending siblings the batches that exceed a node's credit,** alone and with a limit that falls with the node's processing time. The code of the former is the commit
  "Send siblings the batches that exceed a node's credit". In the same kind of runs, the mean changed by +5% and -6% alone, and by -16, -7, -1, +2 and +8% with both.
  It also failed the scenarios of `contended` overload (1.10 sends per payment) and of a greedy credential. Accepting batches is only a sixth of a node's work.

- **Keeping blocks short for 2 s after one credential was limited**, against callers that send in bursts. With six equal credentials, one is
  briefly limited alone at every ramp, and the cluster then ran at 60% for 2 s.
- **Cutting only every other interval above three unfinished blocks**, to amortize a block's fixed cost. On 16 one-core VMs, an overload committed
  3.34 and 2.61M/s with it, and 3.44 and 2.92M/s without.
