# operator-7: A partitioned node answers a revoked certificate's reads

Status: fixed

**Found by** the tester `operator`, a model acting as a tester.

**How it showed.** 15 s after `certificate revoke`, a node that was cut off from its peers still returned balances to that certificate.

**Cause.** A registered node trusted its configuration at any age, and so did the indexer. Payments needed a recent cut, but that was the time of
its arrival: a paused node reads old cuts when it resumes.

**Fix.** A node serves a query or a batch only if it has every change that was committed 2 s before the request arrived (`node/src/revocation_gate.rs`).
It knows that from its own clock: it sent something at that time, and its feed includes an entry that was proposed in response. That is the cut of one of its
own entries, or else a barrier, whose answer now has the configuration's version. A request waits for the barrier, or gets `Unavailable` if no leader is reachable.
`certificate revoke` and `node remove` wait those 2 s. The indexer has the same lease, and checks before and after each query.

**Tests.** In `simulator/tests/scenarios/authority.rs`: `partitioned_node_answers_no_read_of_a_revoked_certificate`, which fails without the lease. In `resumed_node_takes_no_batch_of_a_revoked_certificate`, the node answers
the revoked certificate's batch if batches skip the lease. For the indexer, `indexer_answers_nothing_while_it_cannot_learn_of_revocations`, which gets an answer from 0.3.0.

**Scripts.** `reproduce` fails on 0.3.0, and passes now.

**Cost.** Without a sequencer quorum, reads with `min_block` and the indexer's reads now fail too. A node's first request after 2 s without any waits for one
barrier, and a node with only reads sends one per second.
If a barrier takes over 2 s, every request waits for one ([leads-5](bug-leads-5-token-fetch-timeout-fails-all-http.md)). Up to 64 MiB of requests wait. Until every node is upgraded, a barrier confirms only the changes before the last cut.

**Failed attempts.** The first version renewed only by barriers, also under load. `commits_continue_when_the_sibling_of_a_distant_node_fails`
then failed, with a gap of 520 ms against its limit of 500. That test is marginal: over six seeds its gap was 448 to 569 ms without any lease, 454 to 569 with barriers, and
394 to 522 with renewals by cuts. The first version also crashed simulated nodes, because a caller's credit expired while its batch waited.

`new_clients_avoid_a_row_of_very_slow_machines` failed with this change (677 ms in seed 6). It failed in 5 of 200 seeds both with and without the lease. In seed 6, a slow replica that had
only just caught up reported itself as current, so a new client left a batch there. It now reports a recent lag until it has reached the watermark. That fixed four of the five; seed 38 (946 ms), which CI does not run, is not traced. Renewing on idle nodes too was a
wrong guess: three other timing tests then failed. Checking again after the wait whether the node
serves, and rejecting held batches during an election, made payments time out under a slow sequencer.
