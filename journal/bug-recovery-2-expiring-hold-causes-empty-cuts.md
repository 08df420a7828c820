# recovery-2: One expiring hold makes an idle cluster cut thousands of empty blocks

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** With early cuts and a `block_interval` of 5 s, one hold reaches its expiry. An idle cluster cut 395 to 1,170 blocks in 15 s, instead of 3.

**Cause**, as read. A node requests an expiry trigger from `2 * block_interval - 1 s` before the expiry on, after every block. The trigger causes an early cut, which releases nothing, and requests the next one.

**Proposed fix**, not tried. With early cuts, append the trigger from a timer at the expiry.

**Test.** The expected failure `test_expiring_hold_causes_no_early_cuts_in_an_idle_cluster`.
