# ties-1: After a burst on slow links, the backlog can drain slowly

Status: not reached

**Found by** the developer `ties`, a model, in the load model. It was not run on real processes. **Promise:** F17.

**How it shows.** The regression test of stress-2 offers six nodes five times their base load for 10 s, which exceeds their links. It expects a p99 of 1 s again 16 s later, and passes on its own seed.
Six of the seeds 1 to 8 then still have a p99 of 3.6 to 16.3 s. They commit 1.2 to 2 times the offered load, with gaps below 0.3 s, so the backlog is shrinking.

**Cause.** Not traced. The slowest runs send each payment 1.2 to 1.4 times. An untested lead: `Bypass::handle_own_round` renews a subscription while the node's row is late,
and `Publisher::send_round` serves it whatever the link's backlog.

**Test.** `known_bug_congestion_of_rounds_ends_after_a_burst_in_every_seed` is the expected failure.
