# The simulator, and what it found

## Problem

The promises are about rare interleavings: a crash between a vote and its fsync, a checkpoint between
an entry and its cut, an emptied disk during a leader change. Tests on real processes meet a few
of those per minute and cannot replay one.

## Design

One thread runs the real `Node` and `ClientCore` over `MemoryDisk`, with every frame encoded and
decoded. A seed costs 60 to 100 ms of one core (`dev` profile, on a busy machine) for about 10 s of
simulated time. `docs/simulator.md` lists the phases, faults and checks.

| Choice | Reason |
| --- | --- |
| Each seed enables a random subset of fault kinds and operation kinds | With all kinds on, the frequent ones hide the states that the rare ones need. |
| Sizes shrink in every seed, but timeouts in only 40% | The other 60% can then assert the product's latency targets. |
| A job's tasks run at random moments between its start and its result | Lanes race as they do on threads. Races inside one task are not modelled. |
| A crash in the middle of a job is a disk that fails after N operations | It needs no hook in the node, and also tests that an I/O error stops the process. |
| A corrupted node counts against the minority until it gets a new disk | Corruption stays latent until a read or the scrub finds it, and the scrub does not cover the logs. |
| Every failure is a panic | The cluster's own assertions and the simulator's checks report the same way. |

## Bugs found

Seeds replay only at the commit where they failed, so the table gives rates. No run found a lost
payment, a double application, a fork or a wrong read.

| Rate | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 3 in 20,000 | A subtraction overflowed in the node's backlog count. Without overflow checks, admission would have closed. | A sibling's snapshot can be ahead of the node's own feed. | Saturate. |
| 1 in 20,000 | A joining replica stayed 12 blocks behind forever. | It copied only while beyond the execution slack. With one block per response, which is also the case at peak, each copy brought it just inside, and the next cut dropped the messages that it then waited for. | Once copying starts, it goes on up to the watermark. |
| 9 in 6,000 | Latency stayed above 500 ms while the sequencer's leader was slow. | A leader that still sends heartbeats is never deposed. | It hands over after three commits in a row that take 50 ms more than twice its fastest. Fixed 8 of the 9. |
| The ninth | The backlog grew while one node was slow by about 50 ms per round. | The bypass timeout was per round, and a block has up to eight. | Waits also add up over a block, to 1.5 timeouts. |
| 1 in 20,000 | The sequencer could not recover after two disks were emptied one after the other. | After a recovery, a voter reported itself ready before the Raft snapshot had reached its disk. | It is ready only once its log is durable. |
| 1 in 50,000 | A payment took 2.8 s during an outage. | A replica that the majority needed waited a whole second for each dead sibling. | A silent sibling gets a quarter of the timeout. |
| 3 in 100,000 | A node never served again, or payments took 3 s after a move (50 ms blocks). | A node's replicas copied up to the watermark at different times, lacked each other's messages, and fell behind in turn. | When one replica copies, all lagging ones do. |
| 1 in 100,000 | The backlog grew while one node was slow (50 ms blocks). | The wait allowed per block was longer than the block interval. | It shrinks with intervals below 200 ms. |

A later run found, in 1 of 4,000 seeds, a move that never finished. The joining replica executed at the
cluster's pace, ten blocks behind: within the execution slack, but outside the lag at which the sequencer
switches. A joining replica now copies as soon as it trails by more than two blocks.

Two more causes came from a run of 100,000 seeds:

- **2 in 100,000.** With 50 ms blocks and 6 to 8 ms of latency, rounds take about as long as the
  interval, so even empty blocks built a backlog, and one payment got no outcome within 30 s. Skipping
  only empty cuts would not help under light load. With more than four blocks above the watermark, the
  sequencer now cuts only every 200 ms, and admission measures the backlog in time.
- **1 in 100,000.** A node that stayed just within the tolerated lag of one block gave its clients 600 to
  800 ms. Suspecting it in the client after four such probes changed nothing, because the client probes
  only while requests are late. The node now tolerates that lag for 300 ms only.

A leader that was already slow when it was elected first kept its role, because its own fastest commit
was its only reference. Each push now carries that figure, and a successor uses the lower of its own and
its predecessor's.

In 1 of 100,000 seeds, a leader's event loop took 316 ms per turn: too short for an election, but a commit ended only every second
turn, and the handover after three of them came 2.2 s into the fault. A commit that is 250 ms late now counts twice.

## Wallet runs

Holds and settlements have runs of their own, so that the recorded seeds keep their workload. The checker takes a settlement's legs from its request and
its parent, not from the record. A history has no order within a block, but the amounts do not depend on it: a request for a remainder must follow all
others for its leg. Only a hold's final status does, when a capture and a refund with stated amounts exhaust it together. The checker first assumed one
order, and failed 3 of 1,000 seeds for that.

A restore through the `backup` crate needs threads and files. So the simulator gives the nodes a restorer of its own, which calls the executor's replay.

| Found in | Bug | Fix |
| --- | --- | --- |
| 13 of the first 29 seeds | A request got `id_conflict` behind an undecided one with its key, which then left the key unused. | It waits for that outcome. |
| Seed 9 | The client reported `payment_not_found`, resent the batch for a deferred neighbor, and the settlement committed. | That result waits for the rest of its batch. |
| 6 of 56 seeds | The release in a capture of a transfer counted for period limits in the executor, but not in the checker or in a restore. | It counts everywhere. |
| Most restores | Every restored transfer needed the client's search for old settlements. | A backup records where those end. |
| Seed 1019 | Deferred demands for the next block left early, in the encoding of the current rules. If that block activated the rules with counts, its owners exited. | They leave early only under the latest rules. |
| Seed 2563 | A miscomputed release took the reservation of a refund, and its owner overflowed. | The release is malformed. |

## Snapshot loops with many shards

With 59 to 120 shards, 4 of 150 seeds did not recover within 60 s, and nodes copied up to 898 snapshots. The first guess was
that siblings recycle their log faster than catch-up reads it, and the simulator's byte limits were scaled with the shard count.
**That was not their cause.** All four had a log queue limit of 2 to 3.4 KB, which one empty block exceeds. A full queue stops
the node and makes it discard copied blocks, yet it was written only on request or at 4 MiB. It is now written at once, the
scaling is gone, and 600 of 600 such seeds pass. The product's limit is 256 MiB, so a real node was not affected.

The guessed mechanism exists too. In a run of the load model with an unscaled snapshot rate, saturated siblings served about one
block per second, and recycled the rest 9 s after a snapshot, so the replica needed another. With a checkpoint every second and a
slow recovery lane, that repeats. A request now leases the blocks after it for 30 s, within 4 GiB of log.

With the snapshot rate scaled, and before the leases, one of three nodes with 24 shards was emptied after 60 s of load.
No snapshot was repeated.

| Load, as a share of capacity | Serving replicas after 30, 60 and 90 s |
| --- | --- |
| 50% | 10, 18, 24 |
| 71% | 7, 12, 19 |
| 86% | 4, 9, 9 |

Near capacity, recovery is slow. The snapshot throttle can fall to 4 MiB/s, and four shards in the last case add 4.3 MB/s of
history, so a transfer may not finish until the load falls.

## Congestion collapse after stalls

With one of three nodes emptied at 70% load and a payment scale of 200, 4 of 24 seeds needed 84 to 157 s to recover, and clients
saw no commit for up to 27 s. The trigger was the model's unscaled snapshot chunk: one frame occupied the event loop for 0.7 s
or more, and the election timeout is 350 ms. With scaled chunks, all 24 recover within 30 s. The snapshot rate is still
unscaled, so that is no real recovery time. With it scaled too, 4 of 24 snapshots were installed after 180 s, and all within
86 s in one run at a scale of 20.

The collapse outlasted the last snapshot by over 130 s. In frames that cost over 100 ms, 74% of the entry bytes were duplicates,
and heartbeats queued behind them. A writer now resends only its oldest uncertified entry, and the timeout of a fetch doubles.

It also occurs at a scale of 1 without snapshots. One node was down for 20 s, while the others paused in turn for 0.9 s of
every 1.25 s. These are the next 40 s, with 980,000 payments/s offered on top of the backlog:

| Seed | Commits/s before | After | Seconds without a commit before | After |
| --- | --- | --- | --- | --- |
| 0 | 1,265,000 | 1,255,000 | 0 | 0 |
| 1 | 652,000 | 1,215,000 | 7 | 0 |

Duplicates are not the only cause. With unscaled chunks, 3 of 24 seeds still need over 60 s, one of them over 180 s. Neither
scaled client credits, nor a timeout that follows the acknowledgement latency, nor one 100 times as long removed all such seeds.
The model lacks the server's 32 MiB bound on a send queue, and the collapse has not been tried on real machines.

## The load model

Flow control could be tried only on real machines, because simulated jobs took no time per payment.

| Choice | Reason |
| --- | --- |
| The model delays the cluster's events until a core has done their work | Random runs, the machine and the network need no second mode. |
| A task runs first, and its cost follows from its result | Host CPU time would not replay. The result already has the sizes of its messages. |
| A preparation costs as much as the shard's previous demand round, and is deducted from the next | Its result has no size. |
| Threads share the core by Linux's weights | Frames must delay rounds without starving them. |
| Speeds are quantiles of a Pareto distribution | It fits the one measured point: the slowest five of 192 VMs take about three times the median. |

Frame and sync costs are the VMs' measured unit costs. Execution is fitted to 355 ns per `peak` payment, which has 9.7 bytes of
demands, and to 1,190 ns per `contended` payment, whose legs add 1.5 bytes each in later rounds. Its split among the rounds is a
guess, and it was not refitted for rules version 2. Disk bytes are fitted to 89 ns per payment. Nothing was fitted to a latency or a capacity.

[The error](#the-load-models-accuracy) in capacity is about +13% for 16 nodes and +50% for 192. The model lacks the VMs'
variation from block to block and the large pool's stall every 2 s ([scaling](scaling.md)), which probably explains the second.

A scaled run misleads about fairness. Beside a greedy credential on six nodes, steady traffic had a p99 of 383 ms at a scale of 1
and 1,586 ms at 10, where one batch can overdraw a credit ten times as far.

## What atomic jobs hide

The simulator runs a job atomically, but a block's preparation runs beside the rounds of its predecessor.
Under the ledger's lock it reads only the finished block, F. It then checks block F + 2 against history up
to F, which no append or flush changes. The block's start checks the IDs and the deferrals of F + 1.

| Temporary change | Result |
| --- | --- |
| The history lookup runs as late as possible, after F + 1 was appended and perhaps flushed | 5,000 seeds pass. |
| No check of the IDs of F + 1 | 136 of 1,000 seeds fail. |
| No check of the deferrals of F + 1 | 1,000 seeds pass. The executor's property test of prepared blocks asserts that rule. |

## Failures that were the simulator's own

- Nodes could send only to nodes that they knew. The server also answers on accepted connections.
- A job that started during a slowdown of 5,000 outlasted the recovery timeout. Delays now have a cap.
- An outage took out one replica while another had latent corruption, which is a majority.
- The check of settled latency counted new clients, whose first calls must find the dead node and take
  up to 0.9 s. It now skips a client's first second, and tolerates half as many late calls (an eighth).
  The bound of 2 s still covers every call. **That change was wrong**, as a review found: a new client's
  latency is the product's too. The bound over all calls is back beside the tighter one, and a client now
  probes other rows as soon as its first probe is late, instead of waiting for a late request.
- A provisioned node's first configuration had an invented version, which hid the real one.

The rollback test on real processes failed under CPU oversubscription for a reason of its own. It needed
4,000 commits after a restart, from a load that lasted 12 s whatever the machine. With eight copies of the
test on one core, the load had ended first in all 15 runs. The test now takes its backup under one load, and
rolls back under a second. It passed 12 of 12 runs at eight processes per core. At 32 per core it passed 3
of 8: four nodes did not catch up within 120 s, and one audit found no replica that could serve its block.
That split left the first load's outcomes unchecked after the rollback, so the test ends by looking up every
outcome of both loads on the rolled-back node.

Seed 1316 of the sequencer's own simulation failed at commit `6d27d4e` because of its check. A node was added,
removed and dropped in three consecutive entries, no update showed configurations 19 and 20, and the check
took the node's correct stop for that of a node that had never been a member. For such a node it now requires
that the committed state refuses the ID as removed.

## Can it fail?

The planted bugs are behind the feature `planted-bugs`, and `tests/planted_bugs.rs` requires that each
is caught.

| Planted bug | Failing seeds of 1,000 | Most frequent symptom |
| --- | --- | --- |
| Acknowledging before fsync | 19 | A cut names an entry that no disk has, and the ledger halts. |
| A restarted voter votes at once | 131 | A raft-rs assertion; in 9 seeds a fork, a feed that goes back or two outcomes. |
| A missing grant is read as a full grant | 164 | The owner rejects a release; in 25 seeds a fork or a wrong supply. |
| The log is recycled at the checkpoint | 251 | No replica can supply a block. |
| The duplicate check skips history | 986 | An ID is exported twice. |
| A read ignores its minimum block | 449 | The client library rejects the stale answer. |

The first was caught in only 2 seeds at first, because a power loss rarely fell between a vote and its
fsync. Slowing one lane on most nodes before a power loss, and delays of single lanes, raised that to 19.

Eight further mutations were tried, on up to 3,000 seeds each:

| Mutation | Seeds until about five failures |
| --- | --- |
| A checkpoint is written before the watermark passes it | 70 |
| A block is reported durable before its fsync | 190 |
| One vote certifies an entry | 590 |
| The watermark needs one replica | 750 |
| A leaving replica is dropped at once | 1,060 |
| A checkpoint closes older epochs too early | 1,260 |
| A restarted replica acknowledges before it has caught up | Not caught by random seeds. Acknowledgements are per entry and reports name the true durable block, so no loss is known to follow. A scenario in `votes.rs` checks the rule itself. |
| An acknowledgement of an older epoch counts | Not caught by random seeds: it needs a frame that is delayed across an epoch change, names the same position, and precedes a crash. A scenario in `votes.rs` injects such a frame. |

## The load model's accuracy

The model ran with `--rules-version 1 --payment-scale 4`: for 16 nodes with `--steps 3,8` and seeds 0 and 1, and for 192 with
`--shard-count 128 --client-count 18 --steps 3,3`. The [measurements](performance-runs.md) are runs of 60 s or more under rules
version 1, with an earlier flow controller.

| Figure | Measured | Model | Error |
| --- | --- | --- | --- |
| 16 nodes, `peak`, p99 at 2M/s | 297 to 311 ms | 328 and 326 ms | +8% |
| The same at 4M/s | 385 to 606 ms; up to 3,031 ms on one set of VMs | 418 and 403 ms | At the low end |
| Utilization at 4M/s | 65%, on one node | 57% and 58%, median | -12% |
| Capacity of 16 nodes | 4M/s; not 4.5M/s | 4.5M/s; not 5M/s | About +13% |
| 16 nodes, `contended`, p99 at 1M/s | 422 to 438 ms | 458 and 1,149 ms | +6% and +167% |
| 192 nodes, p99 at 12M/s | 455 and 457 ms | 341 ms | -25% |
| Median utilization of 192 nodes | About 30% | 25% | -17% |
| Capacity of 192 nodes | 12M/s; not 13M/s | 18M/s; not 20M/s | About +50% |

The unit costs come from the same kind of VM, so the utilization is no independent check. Use the model to compare designs,
not to size a large cluster.

## Open failures

No seed is known to fail. At `36e37c2`, 8 of 277,000 seeds failed a limit on latency or recovery, as did 17094 with `--archive-loss`.
Any change reshuffles the seeds, so a seed that passes again proves little. These are the causes. No limit, timing or workload changed.

| Seeds | Cause | Fix | Test |
| --- | --- | --- | --- |
| 1208494, 1306961, 1904004, 2207467, 2301742, 17094 | Node and client converted their timeouts to block counts. A backlog stretches blocks of 5 to 9 ms to 200 ms, so only the attempt timeout of 2 s remained. | Both measure time. | `writer_without_a_majority_is_detected_while_short_blocks_are_stretched` |
| 612149 | A request for a proxy arrived seconds late, and its answer replaced a working proxy. | A node keeps its proxy until it expires. | `answer_to_a_delayed_request_replaces_only_an_expired_proxy` |
| 1600739 | A silent node had its row's only substitution, so a slow one reported no lag. | Silent and slow nodes have separate limits. | `slow_node_is_substituted_beside_a_silent_node_of_its_row` |
| 804191 | A row [kept pace 63 blocks behind](followers.md). | | |
| 84694, at `f0c0c85` | The fix of 804191 let a new replica's request for the first block lease the whole log, so a series of moves stopped recycling. | Such a lease covers only the execution slack. | `requests_for_recycled_blocks_do_not_stop_log_recycling` |
| 37042 | A [stale upload](archive-repair.md) broke the archive's chain. | | |

### Finding rarer causes

Seven of these seeds had blocks under 10 ms, which are under 1% of all. With `--only outage --only short-blocks`, 10 of 2,048 seeds failed before the
fixes. And a seed that reaches 70% of a limit (`--warn-above`) has a cause that another seed exceeds it with. About 25 such traces showed these:

| Cause | Fix | Test |
| --- | --- | --- |
| A slow node answered part of a batch. The client took that for a deferral, waited four more blocks, and needed a new retry round. This was the most frequent. | Only a healthy node gets that time, counted from the answer's block. | `partial_answer_for_an_old_block_does_not_delay_the_resend` |
| A failover to a recovering sibling needed the retry budget. | It does not, if the node has failed. | `failover_to_a_recovering_replica_needs_no_retry_budget` |
| A retried read, a current-block request and a read of the archive stayed at a suspected node. | They move to a better replica. | `retried_read_leaves_a_node_that_reports_a_lag`, and its neighbours |
| A retry went from one slow node to another. | The first retry avoids a node that is behind. | `first_retry_avoids_a_replica_that_is_behind` |
| A slow machine beyond the limit on substitutions reported no lag, because no single step took a block interval. | An idle node reports its lag if its log writes are slow too. | `new_clients_avoid_a_row_of_slow_machines` |
| Under rules version 2, siblings send no decisions, but a late writer kept its clients. | It reports its lag. | `new_clients_avoid_a_late_row_during_an_upgrade` |

The scenario for stretched blocks also found a halt, which no random seed had shown. With blocks under 10 ms and slower log writes, each flush restarted the timer
of the partial report, so no node reported (`nodes_report_although_log_writes_outlast_the_block_interval`).

Two attempts failed. Exempting failover from a merely slow node from the budget resent a batch too often when every node lost it. And a temporary
build that ran twelve outages per seed first failed 1 seed in 159, because healing does not end a disk job in flight: the next outage then impaired a majority.
It waited 4.8 s between outages from then on.

### Causes that remain

No seed is known to fail by these, but each can exceed a limit.

| Seed | Of the limit | Cause |
| --- | --- | --- |
| 97557 with `--archive-loss`, at `4ebdc3d` | 97% | A machine that is 3,871 times slower holds the rest of a batch, which waits for the archive. The client moves such a batch only if its node stops serving. |
| 39081, likewise | 73% | An archive read that began under a fault outlasts the healing, and holds its lane during the outage. |
| 40109408, 40342540, 42147291, just before `ee3f4a8` | 67 to 89% | Raft messages that were delayed by up to 5 s count as signs of life, and postpone an election. Ignoring overtaken appends brought two of these to 10%, and is not committed. The third probably needs the same for responses. |

### Sweeps

"Near" counts the passing seeds above about 70% of a limit. A count with "about" is of a sweep that was stopped early.

| Commit | Kind | Seeds | Failed | Near |
| --- | --- | --- | --- | --- |
| `83cbef4` | Outages with short blocks | 2,048 | 10 | 16 |
| That, with the first two fixes | Outages | About 125,000 | None among the 13,938 of the only finished machine; the others' failures were not collected | 10 |
| `6c9aef0` | Up to twelve outages each; 786 seeds with short blocks | About 11,000 | 1 | 10 |
| `84ac992` | `--archive-loss` | 25,000, and three unfinished ranges | 0 | 1 |
| `3c74797`, `3a7c395`, `615310c` | Plain, `--archive-loss` and short blocks | 19,733 | 1: a read of the archive at a slow node | 0 |
| `e96700b`, with `057d85d` | Up to twelve outages each | 5,010 | 0 | 0 |
| The same | `--archive-loss` | 40,000 | 0 | 0 |
| `f0c0c85` | 100,000 plain, and 50,000 with `--archive-loss` | 150,000 | 1: 84694 | 1 |
| The same | `--archive-loss` with short blocks | 3,429 | 0 | 3 |
| Just before `ee3f4a8` | Outages with short blocks, after delays of up to 5 s | 617 | 0 | 3 |
| **`4ebdc3d`** | **Plain, from 0** | **200,000** | **0** | 0 |
| **`4ebdc3d`** | **`--archive-loss`, from 0** | **100,000** | **0** | 2 of 88,889 |

## Runs in 0.5.0

1. Start 1 to 16 nodes in 1, 3 or 5 rows, with 1 to 120 shards and blocks of 5 ms to 10 s. Most runs
   have up to 12 shards and 200 ms blocks; above 2 s, the run and its timeouts stretch with the interval. Size limits are tiny, so checkpoints,
   log recycling, history flushes and snapshot transfers happen constantly. Half of the seeds have early cuts, and half of those change the setting under faults.
2. Run payments, reads and lookups on contended accounts for 3 to 12 s, under faults. Some runs add
   chains of payments that are deferred. Even seeds add daily and monthly caps, whose periods end during the run.
3. Heal the faults, finish adding and removing nodes, and require that every node serves.
4. In 30% of the runs with blocks of up to 200 ms, take out a node, a row, or a node in every row, or block some of their links,
   while payments continue. Every call
   must end within 2 s plus four blocks of deferral, and latency must be back under 500 ms after 3 s.
5. Require an outcome for every payment, read the whole state and history of every replica, compare
   them, and pass everything that clients saw to the history checker.

### Wallet runs

With `--wallet`, a seed is a different run, on the same clusters and under the same faults.

1. Add holds, captures, voids, refunds and daily counts to the workload. Settlements compete for recent parents and share keys, most holds
   expire within seconds, and accounts pass midnight. Some runs allow only a few open holds per shard. A tenth start under earlier rules, and upgrade under this load.
2. In 40% of the runs, continue without faults, mostly idle. Every hold must be released within 5 s of its expiry, or three blocks if that is longer.
3. Verify as above, and also read every payment's remainders and settlements.
4. In half of the runs, restore a random earlier block into a new cluster with another topology and shard count, up to three days later. Repeat from
   step 1, with at most two restores. The checker follows the ledger through all of them.

A restore runs the product's replay and founding, from checkpoints that the old nodes wrote at different blocks. The backup's objects, tails and seal are not part of it.

| Area | Faults |
| --- | --- |
| Network | Loss, duplication, delays of up to 5 s, one-way and partial partitions, broken client connections |
| Process | Pause, slow event loop, slow job lanes, kill that keeps the page cache, an old process that runs on beside its replacement |
| Power | Loss on one machine or on all, also in the middle of a job or of a recovery; unsynced writes are dropped or torn |
| Disk | Emptied, rolled back, corrupted, full, failing |
| Wrong data | In one row, beside all other faults: a node executes wrong amounts or references with equal IDs, or gets the shard files of a separately run copy of the cluster. Only nodes of that row may exit, and they get empty disks |
| Archive | In a third of the runs, most with local deletion: stopped, slow, failing requests, writes that fail but take effect, corrupt and missing objects. No node may delete an unrecorded block, and the archive must end up equal to the replicas' history |
| Archive loss | In those runs, or in all with `--archive-loss`: up to four consecutive objects are corrupted or removed for good. No node may drop a block that the archive lacks, and nodes must repair all that a replica has. The other objects are put back only after every node serves, for the final checks |
| Clock | Jumps of up to 8 hours either way |
| Membership | Adding, removing and destroying nodes; voter replacement and re-replication |
| Rows | With `--rows`: adding, removing and silencing rows, with faults aimed at each change. When the voting rows change, their disks must have the earlier blocks |

## The load model's costs

| Work | CPU time on the median node |
| --- | --- |
| A frame, at each end | 137 us, plus 4.5 ns per byte |
| A synced write | 400 us, plus 3 ns per byte |
| Execution | 140 ns per leg, 22 ns per byte of demands, and 75 ns per byte of later rounds |

The event loop and the lanes share the core by their niceness. The slowest of 16 nodes needs 2.3 times as long as the median,
and the slowest of 192 needs 4.8 times. Speeds are constant. Reads, the clients' CPU, disk waits and the size of the
account table cost nothing.

With `--payment-scale N` (default 10), one simulated payment represents N, and the node's size limits shrink to match.
Headers then count N times: at 4M/s, scales of 1, 10 and 50 give a utilization of 57%, 61% and 74%. The client's batch size,
its minimum and initial credits, and the snapshot rate are not scaled, so test fairness at a scale of 1.
