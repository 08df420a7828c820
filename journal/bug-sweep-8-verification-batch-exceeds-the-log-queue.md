# sweep-8: the simulator's final batch of settlements exceeds its log queue

Status: fixed; a false alarm

**Found by** the simulator, run by a model: wallet seeds 1000409, 1001979, 1002159 and 1002289, at `a970e738`. All four upgrade a ledger.

**How it showed.** "the check is incomplete", with hundreds of unresolved settlements and no violation. A healthy cluster answered `Unavailable` to one batch for 30 s.

**Cause.** The verification resent every undecided settlement in one batch, of 281 to 495 operations. These seeds draw a `max_log_queue_bytes` of 2 to 21 KB.
The batch's own record blocked the log, and a replica with a blocked log rejects all of its waiting batches. Other operations end that cycle, because their outcomes are stored.
A settlement without a parent is not stored, so each attempt was as large as the first. A real node's queue has 256 MiB, far above the largest batch.

**Wrong guesses.** The reads of old settlements, and the check of the rules version, because only upgrades failed.

**Fix.** The verification sends 8 settlements per batch. The product is unchanged.

**Test.** `settlements_without_a_parent_are_decided_with_the_smallest_log_queue`. Any change of timing can end its trigger.
