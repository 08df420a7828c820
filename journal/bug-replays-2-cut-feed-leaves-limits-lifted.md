# replays-2: A feed that is cut as documented hides an open suspension

Status: fixed

**Found by** the tester `replays`, a model acting as a tester. **Promises:** B3, K9.

**How it showed.** A ledger was lost during a suspension. Its feed was cut to the blocks after the restored one, as the manual advises. The replay exited with 0, and left the floors lifted.

**Cause.** A suspension's IDs were hashes of the block of the row for which it was made, and that row had been cut off.

**Fix.** An ID now holds that block under a mask, and a 64-bit hash that verifies it. So each update identifies its suspension. The IDs of 0.3.0 are still derived too, to end or recognize its suspensions.

**Rejected.** Recognizing an update by its limits: a caller may set the same ones.

**Tests.** `saved_suspension_without_its_end_is_not_replayed` now also passes the feed alone, and `only_a_legacy_suspension_needs_its_row_to_be_recognized`. The tester's script passes now, in one run of each variant.

**Cost.** Twice the lookups for open suspensions. A suspension of 0.3.0 still needs its row, which the manual says.

**Without the fix.** The first test fails if a suspension is recognized only beside a row of its block.
