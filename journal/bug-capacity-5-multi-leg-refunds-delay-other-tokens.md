# capacity-5: One token's refunds of multi-leg payments delay other tokens

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** One token refunds 300,000 transfers of 16 legs, in batches of 50,000. On 0.5.0, another token's payments had a p90 of 1.7 to 3.2 s, against 0.2 s beside transfers of the same legs. With the new flow controller, two runs on a loaded machine had 3.1 and 8.8 s, and a later one 2.1 s.

**Cause**, as read. `get_max_leg_count` counts a settlement as one leg, for admission and for the gateway's pacer. The parent's legs are attached after admission, and never charged.

**Proposed fix**, not tried. Charge the caller's credit and the window again once the parent is known. That comes too late for the first grant, which covers over 100,000 refunds.
So a connection's refunds also need a price that starts at 16 legs and falls with its parents, and `BatchSummary` would have to count them.

**Test.** None. The latency depends on the machine, and its margin is small.
