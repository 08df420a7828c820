# ties-1: After a burst on slow links, the backlog can drain slowly

Status: fixed

**Found by** the developer `ties`, a model, in the load model. It was not run on real processes. **Promise:** F17.

**How it shows.** The regression test of stress-2 offers six nodes five times their base load for 10 s, which exceeds their links. It expects a p99 of 1 s again 16 s later.
Six of the seeds 1 to 8 then still had a p99 of 3.6 to 16.3 s. They commit 1.2 to 2 times the offered load, with gaps below 0.3 s, so the backlog is shrinking.

**Cause.** Batches waited at every node for its saturated links. Clients saw later blocks finish, took those batches for skipped, and resent them to a sibling.
Both copies became entries. The links carry about 660,000 payments/s, the test needs about 520,000, and the copies left 380,000 to 520,000.

**Fix.** A client resends a skipped batch only to a replica that has itself skipped none for 3 s (`resend_if_lost` in `client/src/core/dispatcher.rs`). Timeouts and failed nodes cause resends as before.

**Attempts.** The first guess was bypass traffic. It is twice the pushed rounds, but a count of bytes by message type showed that the entries fill the links.

| Version | Seeds that pass | p99 of the others |
| --- | --- | --- |
| Unchanged | 2 of 8 | 3.3 to 17.4 s |
| No rounds for another row's subscriber whose link has 400 ms queued | 2 of 8 | 5.5 to 18.2 s |
| None for such a subscriber whose link's window is full | 6 of 8 | 10.2 and 12.9 s |
| No renewal while one of the subscriber's links is saturated | 3 of 8 | 4.7 to 17.5 s |
| No resend once all replicas have skipped | 6 of 8 | 0.5 s, at 96% of the rate |
| No resend once a majority has skipped. It delayed the failover to a healthy replica, and failed two client tests. | 22 of 24 | 0.4 and 0.5 s, at 96% of the rate |
| The same, and such a skip changes no route | 22 of 24 | 1.0 and 2.2 s |
| **No resend to a replica that has skipped** | 16 of 16 | |

**Second attempt.** After holds changed the messages' bytes, 3 of 16 seeds still had a backlog in the test's last 2 s. Traces of three slow seeds showed two causes:

1. Routes avoid a node that has skipped, so 3 s later it had no recent skip and got copies again: about 2,000 batches per run.
   For a batch that waited in the client for over `credit_lifetime`, the 3 s now count from the start of its call.
2. Nodes rejected 300 to 500 batches of callers that kept to their credits. See [flow-control](flow-control.md).

| Version | Of the seeds 7 to 12, those without a backlog 14 s after the burst |
| --- | --- |
| Unchanged | 2 |
| A skip counts for 10 s, or from the call's start | 2 and 2 |
| No resend of a skipped batch at all | 2 |
| A backlogged batch's skip changes no route | 2 |
| No pushes to a subscriber whose link's window is full | 3 |
| The same, and a skip counts from the call's start | 4 |
| **A skip counts from the call's start, and no rejection after a lowered credit** | 6 |

**Cost.** If a node stalls within 3 s of a skip at its sibling, and still answers probes, its batches wait that much longer.
The margin is small: p99 is still about 0.5 s instead of 0.3 s when the test ends, which varies its 2 s rate by a few percent.
The test allows 3%, so any change of timing can still fail a seed whose backlog has drained. One variant of the second fix failed the test, although none of its seeds had a backlog at the end.

**Tests.** `congestion_of_rounds_ends_after_a_burst` and `congestion_of_rounds_ends_after_a_burst_in_every_seed` fail without the fix.

**Open again after 0.5.0.** The test of eight seeds failed before [the one controller](one-controller.md), at a p99 of 515 ms, and fails with it, at up to 6.9 s. It became an expected failure.
The links are idle between blocks while the certification's window limits the entries. A target of one period there passed more seeds, but let a queue in the network stop the sequencer for 2.15 s.
Seed 0, which had a test of its own, passed only by chance, and failed with 6.8 s after unrelated changes.

**Third fix.** With [the append window](append-window.md), the queue waits in the intake, so the certification's target can be one period. The links then carried 545,000 to 607,000/s in the seeds 0 to 2,
against 496,000 to 573,000/s with half a period. Both tests are back in their form of 0.5.0. The margin is about a tenth of the rate.
