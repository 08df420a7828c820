# A node that cannot keep up follows

## Problem

A [substituted](routes.md) node still received and executed every round, so substitution did not unload it. A replica that fell behind copied
blocks stop-and-wait from a sibling's disk, and dropped the new entries that arrived meanwhile, so it copied those too. At 28M/s on 24 eight-core
machines such replicas stayed 5 to 16 s behind, and a node that was paused for 10 s needed about 20 s to serve again.

## Design

| Decision | Reason |
| --- | --- |
| A sibling pushes effects as it finishes a block | The follower has the entries from their writers. Nothing is read from a disk. |
| The follower applies them only at or below the watermark | Applying at once would shorten its reads by a block. But if its source then failed, [no replica could produce that block's messages](executing-replicas.md#the-variant). This way a majority has executed every block, and recovery keeps its one rule. |
| A replica that is behind subscribes too, and logs new entries for up to 26 s of lag | Only the gap is fetched, and it no longer grows. The next request overlaps with applying the last answer. |
| Followers are derived from the substituted nodes | The routes keep their encoding, and a node that resumes follows until it has caught up. |
| A digest votes against a sibling only if its replica has executed every block since the two agreed | Omitting only the copied blocks' digests is not enough: later executions continue a copied fault. A start counts as a copy. |
| One delay per node, against a majority of each of its shards | It replaces three kinds of fault, two ratios and the rule for small rows. With three rows, two siblings cannot both be slow. |
| A follower reports three times its time for applying | Without an estimate it would return after every backoff, and slow its row for a second each time. |

| Rule | Scenario | Planted bug |
| --- | --- | --- |
| One source suffices | `one_source_suffices_at_or_below_the_watermark` | `CopyNeedsAllSiblings` |
| A follower executes once the watermark has stalled for 600 ms | `follower_executes_on_its_own_timeout` | `FollowerHasNoTimeout` |
| A tie holds the watermark, for at most 3.2 s | `tie_retains_the_messages_for_a_late_follower` | `TieRetainsNoMessages` |
| Copied digests never vote | `copy_of_a_diverged_executor_never_stops_the_correct_node` | `CopiedDigestVotes` |

## What failed

- **A rule in the follower to execute a disputed block.** Its planted bug went undetected: the held watermark already triggers the follower's timeout. The rule was deleted.
- **Holding the watermark at the disputed block.** A follower that was paused then copied that block. It is now held one block earlier.
- **No substitution below a delay of 100 ms.** Clients stayed with a node that took 97 ms instead of 2, at a latency of 441 ms. The floor is 50 ms.

## What remains

If two replicas diverge while the third is down for longer than the hold, or before a restarted one has compared a digest, the third may have copied either side.
Nobody is then outvoted. Both go on, and `mergeledger_digest_ties_total` raises an alert. Before, the copy's vote stopped one of them, and half of the time the correct one.
A diverged substitute also sends its wrong messages to a second row, which digests cannot attribute.
