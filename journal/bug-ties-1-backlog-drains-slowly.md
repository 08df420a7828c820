# ties-1: After a burst on slow links, the backlog can drain slowly

Status: tried and failed

**Found by** the developer `ties`, a model, in the load model. It was not run on real processes. **Promise:** F17.

**How it shows.** The regression test of stress-2 offers six nodes five times their base load for 10 s, which exceeds their links. It expects a p99 of 1 s again 16 s later, and passes on its own seed.
Six of the seeds 1 to 8 then still have a p99 of 3.6 to 16.3 s. They commit 1.2 to 2 times the offered load, with gaps below 0.3 s, so the backlog is shrinking.

**Cause.** Not traced. The slowest runs send each payment 1.2 to 1.4 times. Bypass traffic may be a part: `Bypass::handle_own_round` renews a subscription while the node's row is late,
and `Publisher::send_round` serves it whatever the link's backlog.

**Attempts,** on the seeds 1 to 8.

| Version | Seeds that pass | p99 of the others |
| --- | --- | --- |
| Unchanged | 2 | 3.3 to 17.4 s |
| No rounds for another row's subscriber whose link has 400 ms queued | 2 | 5.5 to 18.2 s |
| None for such a subscriber whose link's window is full | 6 | 10.2 and 12.9 s |
| No renewal while one of the subscriber's links is saturated | 3 | 4.7 to 17.5 s |

All were dropped. The second is the best lead, but it withholds rounds that a failover may need, and its effect on failovers was not measured.

**Test.** `known_bug_congestion_of_rounds_ends_after_a_burst_in_every_seed` is the expected failure.
