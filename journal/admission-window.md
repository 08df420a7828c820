# A window instead of a filtered rate

## Problem

[The controller](flow-control.md) filtered a rate towards a target latency, at the slowest row's pace. Its feedback is four blocks late, and the limit
swung by a factor of three with a period of 3 s.

## Design

The leader only measures the capacity, as cost over service time at the median node, and allows 1.1 times that. Each node keeps at most five
such shares above the watermark, and grants half of the free window per period. An overloaded cluster therefore admits what a majority finishes.

## Attempts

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

## Rejected

- **Keeping blocks short for 2 s after one credential was limited**, against callers that send in bursts. With six equal credentials, one is
  briefly limited alone at every ramp, and the cluster then ran at 60% for 2 s.
- **Cutting only every other interval above three unfinished blocks**, to amortize a block's fixed cost. On 16 one-core VMs, an overload committed
  3.34 and 2.61M/s with it, and 3.44 and 2.92M/s without.
