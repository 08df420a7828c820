# Executing replicas

## Problem

All three replicas of a shard execute every block, so the duplicate check and the four rounds run
three times. A replica behind the watermark already skips them by applying a sibling's effects. If
some rows always did so, the cluster would use less CPU. The questions were how much less, whether
that raises capacity, and what it costs during a pause.

## The variant

Commit `0cd9946`, which the next commit reverts. `MERGELEDGER_EXECUTING_ROW_COUNT` is 3, 2 or 1.

- The replica in row 0 sends the effects of each block that it executes to the copying replicas. They
  apply them at once, above the watermark too, and answer their own clients.
- A copying replica executes after 350 ms without effects (a block interval plus 150 ms), and until
  its source is within two blocks again. The first bypass attempt prefers an executing row.
- With one executing row, a source can fail after its siblings have applied a block whose messages
  another shard still needs. No live replica can then produce them. So if the watermark stalls for 2 s,
  those siblings reopen the shard from its checkpoint and execute the block.

## CPU, bytes and capacity

Three one-core nodes on an idle 32-core VM, `peak`, 2M accounts. Three verified runs per variant, in
alternating order, each on a new cluster:

```sh
MERGELEDGER_EXECUTING_ROW_COUNT=2 scripts/benchmark-local.sh --pin -- \
    --accounts 2M --rate 1M,2M,2.4M,2.8M --warmup 1s --duration 7s
```

| Executing rows | 3 (chosen) | 2 | 1 |
| --- | --- | --- | --- |
| CPU ns per payment at 1M/s, row 0 | 441, 403, 416 | 557, 471, 495 | 426, 498, 409 |
| Row 1 | 450, 398, 383 | 568, 453, 490 | 237, 249, 241 (copies) |
| Row 2 | 466, 428, 426 | 385, 260, 277 (copies) | 245, 261, 251 (copies) |
| All rows, median | 1,230 | 1,260 | 910 |
| Loopback bytes per payment, clients included | 76.5 | 82.6 | 88.7 |
| p99 ms at 1M/s | 309, 303, 303 | 416, 324, 330 | 322, 332, 319 |
| p99 ms at 2M/s | 1,860, 383, 362 | 5,865, 1,835, 457 | 1,106, 4,293, 4,358 |
| p99 ms at 2.4M/s | 4,129, 4,194, 395 | 6,685, 6,947, 4,358 | 4,719, 510, 725 |
| Highest sustained step | 1M, 2M, 2.4M | 1M, 1M, 2M | 1M, 1M, 1M |

- A copying row uses about 40% less CPU. It still receives, logs and decodes every operation, updates
  the account table, and writes history.
- Each copying row adds 6 bytes per payment, which would cross zones. With one node per row there is
  no exchange on the wire; in a larger row, copying would save that row's exchange.
- Capacity does not rise, because an executing row does all its former work. The steps are short and
  coarse, so the size of the loss is uncertain. A copying replica finishes a block after its source,
  and admission was not retuned for that.
- With two executing rows, both used about 15% more CPU than with three, which cancelled the saving.
  Row 1 does no new work, so the cause is unknown and may be noise.

## An executing node is paused

The same script with `--pause -- --accounts 1M --rate 500k --duration 10s`: SIGSTOP for 4 s of node 1,
which is in row 0 and does not lead the sequencer. Six cores of a busy machine; three nodes were
pinned, and six shared the cores with the generator. All runs were verified.

| Nodes | Executing rows | p99 ms | Longest gap between commits, ms |
| --- | --- | --- | --- |
| 3 | 3 | 659, 840, 606 | 849, 995, 809 |
| 3 | 2 | 610, 819, 610 | 821, 975, 824 |
| 3 | 1 | 643, 770, 631 | 843, 849, 827 |
| 6 | 3 | 1,245, 1,171, 330 | 389, 563, 289 |
| 6 | 2 | 1,090, 557, 489 | 383, 279, 291 |
| 6 | 1 | 705, 492, 414 | 483, 423, 381 |

The expectation was that copying would lose clearly here, and it did not. With three nodes, the gap is
that of the paused node's own client, whose failover takes longer than the takeover. With six, the
other load on the machine outweighs the differences; it was lowest in the third runs.

A takeover needs an executing row's CPU, so copying rows cannot use smaller machines.

The simulator passed seeds 0 to 2,999 with two executing rows. With one, it found no safety violation,
but three seeds exceeded the latency bounds for the outage of a minority.

## Digests

A copying replica takes its digest from the effects. It still detects a corrupt balance, through the
effects' checksum, but not a wrong decision, and yet its digest counts towards the majority. To test
this, a scratch build made one node execute block 20 with a timestamp that was 1 µs too high:

| Executing rows | Fault in row 0, the source | Fault in row 1 |
| --- | --- | --- |
| 3 | The faulty node stops. | The faulty node stops. |
| 2 | **The correct node stops**, and the wrong effects have the majority. | The faulty node stops. |
| 1 | **No node stops.** | No effect, because it does not execute. |

With two rows this could be repaired: copied digests would not count, and the third replica would
execute the disputed block from its checkpoint. With one row there is nothing to compare.

## Choice

Every replica executes. The best variant saves 26% of the CPU, on machines that must keep it in reserve.
It adds no capacity, and gives up the only check of a faulty machine's decisions.

Not built: rotating the copying role by shard, so that every node executes two thirds of its shards.
By the figures above that saves at most 13% per node, and it moves a third of the exchange across zones.
