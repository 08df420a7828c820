# A node that cannot keep up follows

[Committed digests](committed-digests.md) have replaced the follower's votes and the digest votes below.

## Problem

A [substituted](routes.md) node still received and executed every round, so substitution did not unload it. A replica that fell behind copied
blocks stop-and-wait from a sibling's disk, and dropped the new entries that arrived meanwhile, so it copied those too. At 28M/s on 24 eight-core
machines such replicas stayed 5 to 16 s behind, and a node that was paused for 10 s needed about 20 s to serve again.

## Design

| Decision | Reason |
| --- | --- |
| A sibling pushes effects as it finishes a block | The follower has the entries from their writers. Nothing is read from a disk. |
| The follower applies them only at or below the watermark | Applying at once would shorten its reads by a block. But if its source then failed, [no replica could produce that block's messages](executing-replicas.md#the-variant). This way recovery keeps its one rule. |
| A replica that is behind subscribes too, and logs new entries for up to 26 s of lag | Only the gap is fetched, and it no longer grows. The next request overlaps with applying the last answer. |
| Followers are derived from the substituted nodes | The routes keep their encoding, and a node that resumes follows until it has caught up. |
| A digest votes against a sibling only if its replica has executed every block since the two agreed | Omitting only the copied blocks' digests is not enough: later executions continue a copied fault. A start counts as a copy. |
| One delay per node, against the median node and one sibling of each shard | It replaces three kinds of fault, two ratios and the rule for small rows. Against a majority of each shard, two slow siblings hid each other. |
| A follower reports three times its time for applying | Without an estimate it would return after every backoff, and slow its row for a second each time. |

| Rule | Scenario | Planted bug |
| --- | --- | --- |
| One source suffices | `one_source_suffices_at_or_below_the_watermark` | `CopyNeedsAllSiblings` |
| A follower executes once the watermark has stalled for 600 ms | `follower_executes_on_its_own_timeout` | `FollowerHasNoTimeout` |
| A tie holds the watermark | `tie_retains_the_messages_for_a_late_follower` | `TieRetainsNoMessages` |
| Copied digests never vote | `copy_of_a_diverged_executor_never_stops_the_correct_node` | `CopiedDigestVotes` |

## Measurements

16 one-core VMs, one eight-core generator, 40M accounts, `peak` at 3M/s, on new processes. Each cell is one verified run. The builds are
`62e4963` and the commit before followers; the 76 s run with followers also has the fix of `088fda8`. The fault is on node 11.

| Run | Before | With followers |
| --- | --- | --- |
| 40 s, with 60% steal from partway through | p99 387 ms, reads 213 ms. The node lags by 1 to 6 blocks. | p99 463 ms, reads 487 ms. The node lags by up to 20 blocks for 19 s, and then by 1 to 3. |
| 40 s, with a pause of 10 s | The run did not start | Serves 5 s after it resumes. p99 586 ms, worst second 803 ms. |
| 76 s: a pause of 10 s | Serves after 6 s | Serves after 5 s. One second has 692 ms; the first three overlap an earlier backlog. |
| The same run: then 60% steal for about 30 s | The node lags by 4 to 15 blocks, and serves in half of the samples. | Worst second 483 ms, the others at most 362 ms. From 5 s on, the node serves and lags by 1 to 3 blocks. |
| The same run, whole | 2.65M/s, p99 9,896 ms | 2.97M/s, p99 1,237 ms |

A gain in latency is not established. The first pair favours the old build, and the second the new one. In the second, the old build was
overloaded before any fault, and never recovered; the hosts' other load was not controlled. Most runs of both builds had a backlog between about their
4th and 18th second, also without a fault. What repeats is that a follower with 40% of a core settles 1 to 3 blocks behind the cut.
Not measured: eight-core machines, 95% of capacity, an overload, and moves by speed beside followers.

In the first run, four slow nodes of one row took turns in its two slots several times per second, and node 11 was substituted only after 4 s.
A follower now keeps its slot. In the 76 s run the routes changed 12 times under load, and four other nodes also followed for a while.

## A follower whose sibling fails

On 16 one-core VMs at 700k/s, a node with 75% steal followed 3 to 5 blocks behind. A sibling was killed for 3 s. The follower finished no block for 3 s, the cut window
closed, and nothing committed for about 4 s.

The load model shows the same with 16 nodes, 60 shards and `peak` at 700k/s, when one node is 4 times slower than the others and a sibling is killed for 30 s.
Each row is one seed, and multiplies the costs of all nodes.

| Cost factor | Follower's CPU and lag before | Its CPU from 1 s after the kill | Longest time without a commit | Commits in the last 20 s |
| --- | --- | --- | --- | --- |
| 1 | 29%, 1 block | 72% | Under 0.2 s | 700k/s |
| 2 | 57%, 1 block | 100% | 1.0 s | 727k/s |
| 3 | 98%, 1 to 4 blocks | 100% | 2.4 s | 302k/s |
| 3.5, for 27 s | 100%, 17 blocks | 100% | 12.4 s | 289k/s |
| 4 | 100%, 25 blocks | 100% | 12.2 s | 349k/s |

In every pause after the first second, the follower's core is never idle. On 24 eight-core VMs, a kill 12 s after another node had resumed halted commits for 9.5 s.
And with 60% steal on one machine per row, they kept 16.7M/s of 35M/s: with spread siblings, two of any three such machines shared a shard.

All three have one cause. The watermark waited for the *ledger* of a replica that was slow or behind, although it only promises that a majority has the block on *disk*.

| Option, in the load model | Cost factor 2.5: p99 of the worst second | Factor 3.5: first second without commits | 24 nodes, three of them 2.5 times slower, 5M/s offered |
| --- | --- | --- | --- |
| The follower returns | 4.5 s, rising | 2 s after the kill | About 3.4M/s |
| It stays substituted, and executes only the shards that need it | 3.1 s | Not run | 5M/s, p99 0.9 to 1.4 s |
| It also votes for logged blocks that it has not executed within 400 ms | 2.9 s | 5 s | 5M/s, 430 ms |
| **It goes on following, and votes for logged blocks** | 1.2 s | None in 15 s | 5M/s, 410 ms |

The middle options keep a second executor, but the rounds alone saturate its event loop, and its acknowledgements are then late. At factor 3.5 the entries alone do,
so p99 still reaches 3.4 s. No rule avoids that: a majority must receive every payment.

A vote for a logged block is safe. The follower still applies it only below the watermark, so it can execute the block if its source fails. Blocks that it lacks at or below the
watermark already had a majority. `blocks_that_a_needed_follower_only_logged_survive_the_loss_of_their_executor` checks this.

**The cost is that one replica executes those blocks, and no digest checks it.** The follower verifies only the effects' checksum. Two executors could not have outvoted each
other either, but would have raised an alert. So a needed node follows only once its delay has [clearly exceeded](bug-review-4-needed-node-follows-although-it-keeps-up.md) a control period, and until it is no longer slow. Deciding anew for
each cut made it return after 3 s, and saturate again.

A restarted node still cannot vote until it has caught up, so the failure of its sibling halts the ledger until then.

## Catch-up that fed itself

| Finding | Change |
| --- | --- |
| A resumed node dropped entries while its log was blocked. Its sibling repaired one per 170 ms, and certified nothing for 2 s. | An acknowledged later entry shows the loss, and all are resent. The worst second fell from 3.0 to 1.4 s in the model. |
| An eight-core VM with 42% steal fell from 10 to 68 blocks behind after a pause of 2 s. By reading: the feed had dropped the cuts, so each request also fetched entries that were in the log. | A replica keeps the cuts of its unfinished blocks. A scenario copies 0 entries instead of 76. That VM was not measured again. |
| On eight cores, a request of 8 MiB is less than a block, and 1 GiB of log about 10 s. | Both are tripled. Their separate gains were not measured. |
| Seed 804191, with 6 ms blocks: a row executed at exactly the others' pace, 63 blocks behind and within its slack. | A steady lag starts copying. That alone did not help, because the siblings had recycled each block. A request that fails now leases the log too. |

## A snapshot hid a divergence

A replica stopped only if both siblings supplied effects that it could not apply. If one had recycled the block, it took a snapshot, and a faulty machine went on unnoticed.
Digests are chained, so a majority's vote on any later block confirms the one source. The replica now waits for that vote, for at most `tie_timeout`.

## Detecting a pause

A client probed a node only after a request was late, and so left it after about 650 ms. The p99 in ms of the second with the fault, on 16 nodes at 2.4M/s:

| Variant | Load model, six phases | One-core VMs at 2.45M/s, one run each |
| --- | --- | --- |
| Probes after lateness | 646 to 722 | 725 to 778, and two pauses within a backlog |
| A probe in each frame, timeout 250 ms | 318 to 520 | |
| **Timeout 150 ms** | 281 to 414 | 367 to 471 |
| Timeout 100 ms | 273 to 321 | |
| The leader, election timeout 350 ms | 682 to 721 | 737 and 807, with the old probes |
| **The leader, 270 ms** | 473 to 717, at 250 ms | 514 and 635 |

Offered 7M/s, those VMs committed 3.33 and 3.61M/s with these probes, and 3.48 and 3.92M/s without. So a client probes frequently only while it has spare credit.
The shorter election timeout caused no election in those runs.

## Faults on separate machines

`981ab1c` on 16 one-core VMs, `peak` with 40M accounts, on new processes. The listed runs were verified. A third run at 1.82M/s is void: the script of the next run started early,
and deleted its data directories. These VMs were slower than those above: offered 3.33M/s, they committed
2.34, 2.60 and 2.79M/s. So 2.45M/s was about 95% of their capacity, and 1.82M/s about 70%. Cells are the worst second's p99 in ms, for payments / reads.

| Fault | 1.82M/s, two runs | 2.45M/s, three runs |
| --- | --- | --- |
| A node is paused for 10 s | 365 / 176; 365 / 163 | Overloaded before; 5,407 / 639 after it resumed; 516 / 264 |
| It serves again after | 3.7 s; 3.1 s | 3.9 s; 6.0 s; 5.4 s |
| Its sibling is killed 12 to 15 s after it resumed | 471 / 451; 463 / 365 | 647 / 545; 518 / 836; 483 / 379 |
| Then the leader is paused | 487 / 193; 504 / 179 | 627 / 444; 565 / 578; 618 / 229 |
| Then the leader is killed | 455 / 110; 418 / 134 | 655 / 167; 524 / 276; 655 / 132 |
| A node is isolated for 3 s | Not run | 1,647 / 967; not run; 451 / 455 |
| The leader is isolated | Not run | Only during the overload |

At 2.47M/s without a fault, p99 was 346 and 362 ms, and no replica was more than 4 blocks behind. With 60% steal on one node, 3M/s offered committed 2.01, 2.02 and 2.97M/s,
the last at a p99 of 872 ms. On the faster VMs an earlier build, with 4M accounts, held it at 545 ms. There is no comparison with 0.2.0 on these machines.

Under overload, three slow siblings took turns as followers every second or two, because a follower counts as the faster sibling. In one seed of the load model
with such siblings, 2.96M/s commit, and 3.12M/s if two siblings must be faster. That is open.

24 eight-core VMs ran only a build before the last catch-up changes, with four siblings per row, once each:

| Run | Result |
| --- | --- |
| 28M/s, 10M accounts, 60% steal on one node per row | Held, at a p99 of 428 ms. The capacity of these VMs was not measured. |
| 23M/s, 40M accounts: a pause of 2 s; the leader's; a pause of 10 s | Worst second 684; 330; 348 ms. The last node served 3.2 s after it resumed. |
| The same run: a kill 12 s later | **Commits paused for up to 3.7 s**, and p99 reached 13.8 s. The VM with 42% steal was 60 blocks behind, and was probably needed. |

## What failed

- **A rule in the follower to execute a disputed block.** Its planted bug went undetected: the held watermark already triggers the follower's timeout. The rule was deleted.
- **Holding the watermark at the disputed block.** A follower that was paused then copied that block. It is now held one block earlier.
- **No substitution below a delay of 100 ms.** Clients stayed with a node that took 97 ms instead of 2, at a latency of 441 ms. The floor is 50 ms.

## What remains

This was the state of 0.3.0. See [known-3](bug-known-3-tied-replicas-answer.md) and [leads-1](bug-leads-1-follower-vote-finishes-move-loses-blocks.md) for the later changes.

If two replicas diverge while the third is down for longer than the hold, or before a restarted one has compared a digest, the third may have copied either side.
Nobody is then outvoted. At first the copy's vote stopped one of them, and half of the time the correct one. Then the hold expired after 3.2 s
and both went on, which was a lasting fork. An unlimited hold alone does not end it: the third replica joins one side, and the watermark then no longer needs the other.
So a replica that is still tied after 3.2 s is suspended, and only a chain with a majority continues. Nothing proves that this is the correct chain,
and both sides answer for the blocks between the fault and the halt, about 12 at the default interval. A suspension is not stored, so a restart repeats that.
A diverged substitute also sends its wrong messages to a second row, which digests cannot attribute.
