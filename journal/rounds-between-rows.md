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

## A returning row

Both nodes of a row came back 20 s behind, and the leader returned one of them at its first report. A silent node needs no slot among the slow quarter of its row, but one that reports did.
And lags counted from the row's median, so a whole row that was behind showed none. A node now needs no slot until it has returned, and a follower's lag is absolute.

## Wrong guess

Stalls alone, 10 to 300 ms long on a third of the nodes, did not reproduce the collapse in the model: a node reports the median of five blocks. The scenario also slows those nodes down.

## Not built: executing ahead of the confirmation

The incomplete rows could use the intact row's messages unconfirmed, and compare their own outputs with that row's. If all shards match through a round, then by induction all its messages were right.
That takes the hops out of the chain, and would end [rounds-4](bug-rounds-4-one-hop-per-round.md). But until every shard has confirmed, such a replica may send no decision and no digest, and must not
finish its block. It needs a confirmation from each node to each other, and an abort after a mismatch. A mistake there confirms a wrong payment.
