# A second search for every new ID

Status: built in `9e38e5f1`, and reverted by `d14b7c7f`, because it has not passed all tests. The product does not have it.

## Problem

The [ID check](id-check.md) moved the search of old history out of the block, to the replica that accepts a batch. Digests do not cover it.
So one memory fault ([listed-1](bug-listed-1-wrong-search-pays-twice.md)), or one node's foreign files ([independent-2](bug-independent-2-foreign-history-pays-twice.md)), can pay an ID twice, or refund a payment beyond its amount.

## Choices

Only the chosen design was built. The others were compared by reasoning.

| Question | Choice | Rejected |
| --- | --- | --- |
| When does a sibling search? | While the entry is fsynced. The writer reports a position only once it is certified and confirmed. | Before the append: a round trip more for every payment. In the block: one read delays all callers, and a failed one halts the ledger. |
| Who searches? | One sibling: responsive, not substituted, at the checked block, and near. All are asked if it is late. | All at once: two or four times the cost. |
| What if the sibling needs its disk or the archive? | It goes on in those lanes. If that is slow, the writer *retracts* the entry with a later one, and reports no position between the two. | Letting the entry expire: its stream would stall for the whole ID window. |
| How are slow IDs confirmed? | Outside the stream, with their payload. That covers retracted parts, IDs that needed the archive, and more than 32 per shard and flush that needed the disk. | In the stream: each of their entries would be retracted. |
| What if the sibling lags? | The entry states the sibling's block as its checked block, and every replica searches the later ones. | Waiting: a follower as the only reachable sibling raised the latency to 1.2 s in the simulator. |
| What if a sibling has the ID? | Nothing is cut. The writer exits as diverged once a majority has it. | An exit after one sibling's word: a faulty node could stop a correct one. |
| What if a parent's state differs? | The settlement is rejected, and its client tries again. | An exit: open holds and old payments make the comparison inexact, so a mistake in it would let a caller stop a node. |
| What if no other replica has a complete index? | The writer's search counts alone, as with one row. | Refusing all batches: the loss of one node would halt a shard while a new replica waits for the archive. |

A retraction is an entry of its own, which names the retracted one by its distance. The block skips that entry like an expired one.

## Wrong guesses

The first version let a sibling wait for the checked block, and asked all siblings 10 ms after the request. Four of 291 scenarios failed:
two with a lagging follower, one with an incomplete index, and one whose event loops were saturated. The second version added the rules for a lagging sibling and for an incomplete index, and a timeout that grows with the time of the certification.

## Cost

The first version ran `national` at 1M writes/s on twenty VMs, verified and without a violation. Each column is one run on noisy hosts.

| | Without | With |
| --- | --- | --- |
| Cores of all nodes | 25.1 | 28.7, of which 0.88 in the new lane |
| From a flush to its report, typical and slow | 26 and 80 ms | 35 and 145 ms |
| Median write | 328 ms | 311 ms |

`peak` was not measured. Each verdict takes a frame of its own, which it could share with the acknowledgement.

## What has run

| Version | Passed | Failed |
| --- | --- | --- |
| First | The simulator's seeds and planted bugs, and 287 scenarios, with the three new ones | The four scenarios above |
| Second | 234 scenarios, before the run was stopped | `executors_without_a_link_verify_each_other_through_the_watermark` (629 ms) and `slow_node_does_not_multiply_the_frames_of_many_callers` (a p99 of 819 ms), both against 500 ms |
| `9e38e5f1` | Nothing. Its build was stopped, and it was rebased afterwards. | |

The last version avoids a silent sibling, and a late one for 5 s. That is meant for those two failures, whose causes were not traced. The second scenario was not run on the same base without the change.

## What remains

1. Revert the revert, and pass the simulator's tests and a sweep.
2. Run the tests of `node`, `protocol` and `cli`, and the system tests. They have run on no version.
3. Add the retraction and the two messages to the format fixtures, measure `peak`, and update the README and the architecture.

Even then, one search counts alone with a single row, while no sibling has a complete index, and for the keys that releases 0.3.0 and 0.4.0 stored.
