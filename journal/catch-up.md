# Catch-up beside peak traffic

## Problem

While a restarted node caught up, p99 on 16 one-core VMs at 2M/s rose from 300 ms to 380 to 530 ms for up to 9 s.
The node's own row was bypassing it, so the cause had to be its siblings. Their job times showed it. The sibling that
served half of the shards had its query lane busy for 600 to 900 ms of each second. That lane has the priority of
execution, so its rounds took three to four times as long, and its whole row waited.

The log is written with direct I/O, but was read through the page cache. Each record therefore allocated pages, and
read ahead into the records of other shards.

## Options

One node was killed for 7 s and restarted. The first three rows are one run each of the same node.

| Variant | Time in which siblings served blocks | Highest p99 of a second in that time |
| --- | --- | --- |
| Blocks are read in the query lane | 10 s | 463 ms; nine seconds above 370 ms |
| A lane of their own, at niceness 10 | 9 s | 582 ms; seven seconds above 360 ms |
| Also, reads bypass the page cache | 6 s | 614 ms; two seconds above 360 ms |
| **Also, a replica changes its sibling after an answer that took 125 ms** | not traced | 422, 305, 406, 309 and 342 ms, for five nodes |

The lane alone gains nothing measurable in p99, but client reads no longer queue behind blocks. Uncached reads cut its
CPU share from 13% to 1.4% in profiles of 8 s, of which the second covered only the last 3 s of the transfer. The faster
transfer then saturated the one sibling that held all 24 shards, while the other two had finished their part. A sibling
serves blocks with its spare CPU, so the delay of its answer is the signal that spreads the load.

## What failed

- **Uncached reads of every record.** At 8,000 to 40,000 payments/s the records are small, and catch-up became
  [6 to 20 times slower](independent-check-rounds.md#fifth-round). Only blocks of 32 KiB or more are now read that way. An emptied
  node of a local cluster served after 1.0, 0.7 and 1.0 s, against 14 to 20 s.
- **Changing the sibling as soon as a slow answer arrives.** If its effects were rejected, the timeout changed it back.
  The change now waits until the answer has advanced the replica.
- **Starting transfers only between blocks**, or after 200 ms. In alternating pauses of the same nodes, the highest p99
  during catch-up was 463, 342, 383 and under 335 ms without it, and 469, 389, 358 and 510 ms with it.
- **Limiting the rate while the sibling executes slowly**, as for snapshots, was not built. Near capacity execution is
  always slow, so the replica would never catch up, and its shard would stay one failure from a halt.

## What remains

Catch-up after a pause of 7 s takes about 3 s. A sibling on a slow VM can still be saturated for one of them.
A restart first scans the log, for 1 to 4 s, and opens the checkpoints, for about 3 s.

## Sources that yield to their own blocks

On twenty VMs at 1.5M/s of `national`, two rows returned after 25 s. They copied for about 9 s, so three rows served seven times the log's rate, and payments took up to 4.8 s ([scale-1](bug-scale-1-region-loss-raises-latency.md)).
The `Transfer` lane has the priority of execution, and the sockets a higher one. So a saturated source answered as fast as an idle one.

`block_throttle.rs` limits what a node serves to substituted siblings, while its blocks take 50 ms longer than before the transfer, and over 150 ms.
It then serves 1.5 times its log's rate, which answers the objection above: one source suffices for one sibling, and three for two. Its late answers move the requests to other rows.
A sibling that the majority needs has no limit, and neither has any during a halt.

| Signal, compared by reasoning | Result |
| --- | --- |
| A fixed block age, as for snapshots | Between distant regions it is always exceeded, so a lightly loaded cluster would copy slowly. |
| The compute jobs' time | It misses a saturated link. |
| **The block age, against its mean without transfers** | Chosen. It misses a disk that delays only certifications. |

The highest latency in ms after the return. The load model had five rows of four nodes, `contended` at 930,000/s (60% of its capacity), an outage of 15 s, and two seeds.

| Guaranteed multiple of the log's rate | Region 0, with the leader | Region 1 | Region 2, one row |
| --- | --- | --- | --- |
| No limit | 983; 1,154 | 764; 742 | 515; 530 |
| **1.5** | 675; 732 | 701; 619 | 517; 579 |
| 1, at which one source would never suffice | 682; 710 | 624; 605 | 518; 529 |
| 1.5, even while blocks are fast | 598; 602 | 641; 602 | 520; 530 |

Five local processes on three cores lost region 0 for 20 s, with its two rows on one core, and the callers' two rows on another. The runs alternated on a busy machine.

| `contended` | No limit: highest latency; healthy after | With it |
| --- | --- | --- |
| 160,000/s | 938 ms; 3.3 s, and 950 ms; 4.5 s | 659 ms; 4.4 s, and 815 ms; 4.4 s |
| 240,000/s, near the capacity | 848 ms; 7.1 s | 877 ms; 5.7 s |

Neither shows the 4.8 s of the VMs. The local gain is within the noise of the last row. In that row's run without a limit, the *loss* took up to 3.8 s to drain.
