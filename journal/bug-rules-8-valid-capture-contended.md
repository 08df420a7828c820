# rules-8: A valid capture is refused as `contended`, although nothing else commits

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** One batch has five captures of a whole hold to frozen payees, and then a valid one. Each block refuses one. In the fifth, the valid capture is `contended`, which is final for its key.

**Cause**, as read. A block reserves only the first settlement that needs the remainder (`admit_settlement`). The others are deferred and age, even if an account refuses the first.

**Fix.** Under rules 6, a block defers at most four waiting settlements of a parent, which each get their turn before they can be `contended`. It skips the other new ones, so their writer appends them again, and they do not age.

| Option, compared by reasoning | Result |
| --- | --- |
| Reserve the next settlement in a later pass | Twenty refusals instead of five then precede the same answer. |
| Waiting settlements send demands that only ask for a refusal | A demand of 0 misses ceilings and caps, and a real one strands allowance. |
| No aging while waiting | The bound on deferrals also bounds the queue, and the delay of a rules change. |

**Cost.** n refused captures of a whole hold with different payees take n blocks, where all after the fifth were `contended`. A call that outlasts its timeout is `unknown`, and its repeat continues.

**Unchanged.** A hold that waits for the last room under `max_open_holds_per_shard` behind refused holds can still be `contended`. It does compete for a scarce allowance, and only a settlement's ID can stay unused once a block has admitted it.

**Tests.** `capture_behind_many_refused_ones_is_skipped_instead_of_contended`, and `test_valid_capture_commits_after_refused_ones`.
The fixture of `deferred_actors.rs` needs five deferred captures as 0.5.0 stored them, so it now executes under rules 5.
