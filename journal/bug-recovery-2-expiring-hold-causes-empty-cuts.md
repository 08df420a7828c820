# recovery-2: One expiring hold makes an idle cluster cut thousands of empty blocks

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** With early cuts and a `block_interval` of 5 s, one hold reaches its expiry. An idle cluster cut 395 to 1,170 blocks in 15 s, instead of 3.

**Cause.** A node requests an expiry trigger from `2 * block_interval - 1 s` before the expiry on, after every block. The trigger causes an early cut, which releases nothing, and requests the next one.

**Fix.** With early cuts, a replica requests the trigger only for a hold that is due. If no block has finished by 1 s after the next expiry, a timer flushes one. The timer is off while block time stalls.

**Wrong guess.** Removing the lead time alone ends the loop. But an idle node flushes only once per `block_interval`, so a release could take two intervals of 10 s, against the promised 5 s.

**Cost.** With early cuts and long intervals, an idle ledger releases a hold about 1 s after its expiry, instead of at once.

**Tests.** The former expected failure `test_expiring_hold_causes_no_early_cuts_in_an_idle_cluster`, and `test_idle_cluster_with_early_cuts_releases_a_hold_between_two_timer_cuts` for the timer.
