# relays-1: Beside a failed link to its first relay, a node sometimes misses a cut

Status: fixed

**Found by** a scenario of the sequencer's simulation, which the developers, who are models, ran. **Promise:** F6.

**How it showed.** An unrelated change shifted the random numbers, and `watermark_never_waits_for_a_node_that_cannot_send_to_one_relay` failed. Of 12 seeds, 5 missed one or two blocks in 12 s.

**Cause.** The second relay forwarded an incomplete group with a margin of a twentieth of the time to the cut, which can be less than a message takes.

**Fix.** Its margin is at least a fortieth of the block interval.

**Tests.** That scenario now runs 8 seeds instead of one, and fails without the fix.

**Cost.** The second relay sometimes sends one more message per block. Not measured.
