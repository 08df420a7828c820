# Rounds between distant rows

## Problem

A row with a substituted node gets that node's messages from another row, and only once [two replicas agree on them](bug-known-3-tied-replicas-answer.md#rounds-need-two-replicas-to-leave-their-row).
The substitute requested a digest for each round, so a round took up to three hops, and a contended block has nine rounds.

- With three rows and a failed node in two of them, six real nodes at 60% of their capacity committed 54% instead of 96% of the payments, at a p99 of 74 s.
- On 20 shared machines in five rows, the leader substituted three or four nodes with delays of 43 to 200 ms. Their rows fed each other, took 230 to 400 ms per block at any load, and the ledger collapsed with idle cores.

## Decisions

| Decision | Reason |
| --- | --- |
| One request for digests covers a block and the next | The digests of a sibling that is ahead are already there. It serves substitutes and subscriptions alike, and halves the messages. |
| With two *intact* rows, substitutes and providers are in those | Nothing that an incomplete row computes is then on its own path. It trails by two hops per block, not per round. |
| With one, the substitute is in an incomplete row | The second execution needs that replica anyway, and it already has the intact row's digest. The intact row would wait for its digest, and then send. |
| A slow node that would leave fewer than two intact rows is substituted only if its delay exceeds the median node's plus the hops | Nine hops cost 157 ms at a round trip of 35 ms. Without the median, 20 machines still lost their second intact row to delays of 100 to 200 ms. Below 11 ms they cost less than any slow node, and nothing changes. |

The condition on which a round leaves its row is unchanged.

## Measurements

The load model has six nodes, `contended` at 330,000/s, which is 60% of its capacity, and one seed. Cells are the p99 in ms of the 20th second after both nodes fail.

| Version | Rows 10 ms apart | 30 ms | 35 ms |
| --- | --- | --- | --- |
| A request per round | 15,105 | 11,436 | 11,464 |
| A request per block | 11,943 | 6,315 | 4,529 |
| **Also the choice of the substitute** | 465 | 802 | 2,973 |

The nearest rows were worst at first, because half of their substitutes were in the distant one.

On six real one-core nodes, at 385,000/s and with the nearest rows, one run each on a busy machine:

| Version | Committed, % | Longest gap, ms | p99, ms | p99 of a typical second, ms |
| --- | --- | --- | --- | --- |
| `14d9c165` | 54.4 | 27,210 | 74,449 | |
| `dad28459` | 95.8 | 348 | 1,966 | 455 |

## Two substitutes

A substituted node's shards were spread over all intact rows. So its row waited for every stall in any of them. Duplicates are harmless,
so two rows now send each of those shards, and the first copy counts. A row with relays keeps one substitute, because a relay would forward each late copy in frames of its own.

The load model has five rows of four nodes in three regions, and `contended`. Cells are the median and p90 in ms from a cut to the end of its block, for the executing nodes of rows with a substituted node,
over three or four seeds. In the second and third column, every node stalls for 5% of the time. In the last, six nodes also are slow, and stall more.

| Senders of a shard | One node down, 900,000/s | Also stalls, 500,000/s | Also stalls, 900,000/s | Six slow nodes, 330,000/s | Exchanged bytes, first column |
| --- | --- | --- | --- | --- | --- |
| One row, in turn | 142, 158 | 166, 309 | 258, 413 | 336, 884 | 1.00 |
| **Two rows, in turn** | 128, 140 | 102, 210 | 182, 354 | 204, 574 | 1.05 |
| Every intact row | 128, 139 | 92, 169 | 165, 299 | 219, 584 | 1.16 |
| The nearest row | 125, 137 | 100, 226 | | | 1.00 |
| The two nearest rows | 124, 136 | 91, 180 | 166, 303 | 226, 590 | 1.05 |

The intact rows took 114 ms in the first column, 116 ms with two senders, and 122 ms with all. The two nearest rows are best, but a sender knows only its own round trips, so the leader would have to collect
all of them and send its choice. With six slow nodes, the p99 of payments was 809, 1,170, 907 and 1,645 ms before, and 596, 1,002, 919 and 1,145 ms after. At 500,000/s those nodes are overloaded, and no variant holds the rate.
None of this ran on real machines.

## A returning row

Both nodes of a row came back 20 s behind, and the leader returned one of them at its first report. A silent node needs no slot among the slow quarter of its row, but one that reports did.
And lags counted from the row's median, so a whole row that was behind showed none. A node now needs no slot until it has returned, and a follower's lag is absolute.

## Wrong guess

Stalls alone, 10 to 300 ms long on a third of the nodes, did not reproduce the collapse in the model: a node reports the median of five blocks. The scenario also slows those nodes down.

## Not built: executing ahead of the confirmation

The incomplete rows could use the intact row's messages unconfirmed, and compare their own outputs with that row's. If all shards match through a round, then by induction all its messages were right.
That takes the hops out of the chain, and would end [rounds-4](bug-rounds-4-one-hop-per-round.md). But until every shard has confirmed, such a replica may send no decision and no digest, and must not
finish its block. It needs a confirmation from each node to each other, and an abort after a mismatch. A mistake there confirms a wrong payment.
