# window-1: The onset of an overload causes resends

Status: partly fixed

**Found by** a scenario of the load model. **Promise:** F17.

**How it shows.** Three nodes with early cuts are offered twice their capacity. From the fourth to the eighth second, they commit under 90% of the rate without early cuts, in one seed of twelve.

**Cause.** While its queue is short, [the window](one-controller.md) admits 1.6 times the capacity for three periods. In the trace, the sequencer's leader then counts as slow and
transfers its leadership. Clients resend skipped batches and leave one node, and the copies take capacity.

**State.** After [the changes for saturated links](append-window.md), the seeds 0 to 11 have 0.87 to 1.12 times the rate. Seed 8 is still below 0.9.

**Tried, and not committed.** A credit of at most 1.25 times the rate, for eight periods after one with a backlog and a delay over 0.75 periods. The twelve seeds then had 0.91 to 1.03.
It also helps [capacity-2](bug-capacity-2-slow-nodes-lower-admission.md)'s long overload. But the backlog of ties-1 drained later, and p99 after two failures rose from 1.8 to 2.0 s in one seed of two.
The next attempt should apply it only after 2 s of backlog, and not beside an append window.

**Test.** `capacity_equals_that_of_default_blocks_at_twice_the_load` is back in its form of 0.5.0, and its seed has 1.12. An expected failure tries up to 128 seeds.
