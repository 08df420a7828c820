# window-1: The onset of an overload causes resends

Status: open

**Found by** a scenario of the load model. **Promise:** F17.

**How it shows.** Three nodes with early cuts are offered twice their capacity. From the fourth to the eighth second, they commit 1.63M/s, against 1.82M/s without early cuts.
Four similar runs of `simulate-load` had 1.72 to 1.81M/s.

**Cause.** While its queue is short, [the window](one-controller.md) admits 1.6 times the capacity for three periods. In the trace, the sequencer's leader then counts as slow and
transfers its leadership. Clients resend skipped batches and leave one node, and the copies take capacity.

**Not tried.** A credit of at most 1.25 times the rate once blocks take most of a period. It would also slow the growth behind long round trips.

**Test.** `known_bug_capacity_equals_that_of_default_blocks_at_twice_the_load`, an expected failure. Its latency bound is still enforced.
Its one seed began to pass after unrelated changes. Twelve seeds then had 0.86 to 1.06 times the rate, and one was below the bound of 0.9, so the test now tries up to 128.
