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

**Cost.** If a node stalls within 3 s of a skip at its sibling, and still answers probes, its batches wait that much longer.
The margin is small: p99 is still about 0.5 s instead of 0.3 s when the test ends, which varies its 2 s rate by a few percent.

**Tests.** `congestion_of_rounds_ends_after_a_burst` and `congestion_of_rounds_ends_after_a_burst_in_every_seed` fail without the fix.
