# rounds-2: With a node down in each of two rows, a round takes three hops between rows

Status: fixed

**Found by** the tester `rounds`, a model, on real processes. It is a regression of the [comparison of rounds](bug-known-3-tied-replicas-answer.md#rounds-need-two-replicas-to-leave-their-row).

**How it showed.** Six nodes had a round trip of 30 ms between rows, and 300 payments/s on contended accounts. While one node was down in each of two rows, the median latency was 1.4 to 1.7 s.
It was 0.40 s before the comparison, and with one node down. Each case ran twice.

**Cause.** Only one row is complete, so a block's verification needs a row that gets rounds from a substitute. The substitute first requests a sibling's digest.
The request, the reply and the round each cross rows, where only the round did before. Contended accounts need more rounds per block.

**Fix.** The comparison stays, but [a round now takes one hop](rounds-between-rows.md). That hop is [rounds-4](bug-rounds-4-one-hop-per-round.md).

**Test.** `failed_nodes_in_two_rows_keep_the_latency_of_contended_payments` was the expected failure, and passes unchanged. It has up to 20 ms per hop and a limit of 600 ms.
The medians of its eight seeds were 670 to 1,248 ms.
