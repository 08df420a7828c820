# Scaling on real machines

## First curve

Commit `705ecd3` plus the three-pass executor, `peak`, 40M accounts, one-core VMs. Steps of 12 or 15 s,
one run each, all verified. That is too short for the capacity method, so these are estimates.

All clusters shared one pool of 242 VMs, and that cost them CPU: the tunnel's kernel code searches a
list of all peers per packet, which took 9% of a busy core against under 1% in a pool of 19.

| Nodes | Highest step with p99 <= 500 ms | Per node | The next step |
| --- | --- | --- | --- |
| 3 | 0.9M/s (453 ms; 0.75M/s had 557 ms) | 300k | 1.05M/s: backlog |
| 6 | 1.0M/s (481 ms) | 167k | 1.25M/s: 549 ms; 1.5M/s: backlog |
| 12 | 3.0M/s (473 ms) | 250k | 3.5M/s: backlog |
| 24 | 4.25M/s (446 ms) | 177k | 5.1M/s: 1,073 ms |
| 48 | 6M/s (469 ms; 5M/s had 510 ms) | 125k | 7M/s: 512 ms; 8M/s: 606 ms |
| 96 | 10M/s (444 and 487 ms) | 104k | 12M/s: 737 ms |
| 192 | none of those tried | | 10M/s: 569 ms; 13M/s: backlog at 9.8M/s |

The first steps after a start were worse (48 nodes: 1,696 ms at 6M/s; 96 nodes: 602 ms at 10M/s), while
the nodes touched their memory for the first time. `single-hot` on 48 nodes matched `peak`: 434 ms at
6M/s, and 512 ms at 7M/s. On 96 nodes at 7M/s, pausing one node of each row for 12 s gave a longest gap
of 349 ms.

## What limits it

Not CPU: at 5 to 6M/s on 48 nodes, and 8 to 10M/s on 96, the cores were about 70% idle. Blocks execute one after
another, and each has four barriers, so a block takes the sum of four maxima over the row.

| Nodes | Mean wait for demand, grant, release and residual | Subscriptions per node and block |
| --- | --- | --- |
| 16, at 2M/s with faults | 20, 6, 3, 2 ms | under 0.5 |
| 48 | 27, 15, 9, 8 ms | about 0.3 |
| 96 | 51, 26, 14, 11 ms | about 1.2 |
| 192 | 53, 30, 16, 15 ms | about 3 |

The rows for 48 nodes and more average over steps that include overload. On these VMs the same job
varies fivefold from block to block, so the maximum over 32 or 64 nodes is far above the mean. At 192
nodes the bypass then fires in every block, and its extra frames add to the delay.

## Tried

- **CUBIC instead of the VMs' default BBR**, on the guess that pacing delays the bursts: no gain.
  48 nodes at 6M/s had 469 ms with both, and 96 nodes at 10M/s had 487 against 444 ms.

## Next

1. Scale the bypass timeout with the usual wait of a round, not only with the node's own compute time.
   A wait that every block has is no sign of a straggler.
2. Decode, check and combine block N + 1 while block N waits. Only deferred payments and repeats of block
   N's IDs depend on it. That takes the largest job out of the chain of barriers.
3. Touch the heap before serving.
4. Tune `relay_row_size` and `demand_relay_row_size`, which are still estimates.

## Growing from 12 to 24 nodes

At 1.5M/s, half of capacity, the 180 moves took about 50 s. Nothing was lost, and the longest gap was
399 ms. But each source served about 45 MB/s of history, a backlog built up, and p99 reached 10.5 s.
Snapshot transfers had no rate limit, only a limit on their number.

A fixed rate would be too slow for an idle cluster or too fast for a busy one. So each node now halves
its snapshot rate after an interval in which a block took over 150 ms, and otherwise raises it by 4 MiB/s
each second. The move has not been repeated with that throttle. An emptied node of 16, at 2M/s, copied
about 5 GiB with it in 145 s, and the highest per-second p99 meanwhile was 455 ms.
