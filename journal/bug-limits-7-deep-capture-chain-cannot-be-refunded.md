# limits-7: The end of a long chain of captures cannot be refunded

Status: fixed

**Found by** a model's review of limits, and reproduced by the developer `remainder`, also a model. **Promise:** S3.

**How it showed.** One node accepted 200 captures, each of the previous one. With fsyncs of 200 ms, the refund of the last one then got 503 after 30 s, while a listing of the first payment took 2.8 s.

**Cause.** `find_payers` reads a payment's ancestors one by one, within one timeout, and nothing limited their number. Each read also waited for a sequencer barrier, and so for an fsync.

**Fix.** A chain has at most 100 captures. A further capture gets `too_many_settlements` at once, and leaves its key unused. Refunds and repeats are exempt, also in a longer chain that an earlier version built.
An ancestor is read at its child's block, without a barrier. Only a miss is repeated with one, because a replay can store a parent after its child.

**Tests.** `capture_past_the_depth_limit_is_rejected_and_a_refund_can_use_its_key` and `only_an_ancestor_that_follows_its_capture_needs_a_barrier`.
On the same node, capture 101 now gets 422, and the refund of capture 100 commits in 1.8 s.

**Cost.** A caller that needs a longer chain must continue it with a plain transfer. `SettlementError` has the new variant `CaptureTooDeep`. An existing chain of many thousands can still need a longer `--timeout`.

**Without the fix.** The first test fails without the limit, and the second has 22 barriers instead of 2.
