# How fast a node copies a snapshot

**Problem.** An emptied node took 27.5 s for 2.4 GiB beside a light load. Its throttle started at 4 MiB/s, gained 4 MiB/s per second, and ended at 256 MiB/s.
So the time followed from the constants, whatever the links and disks could carry: over an hour for 1 TB.

**Change.** The rate doubles in every 200 ms in which it is used up, until a block is slow. It then halves after each slow interval, and grows by a 32nd after any other.
A rate that the transfer does not use up stops growing, which replaces the maximum. An unused one decays, so a later transfer starts low again.

| Three two-core nodes, tmpfs, `peak` at 100,000/s, 60 snapshots, one run each on a busy machine | Ready after | p99; maximum |
| --- | --- | --- |
| Additive growth | 27.5 s | 258; 326 ms |
| Doubling | 11.0 s | 258; 317 ms |

## A wrong guess about the recovery's budget

`test_commit_rate_recovers_after_repeated_stalls` failed in 1 of 8 runs on a busy machine, at 54% of the offered rate. That looked like the halved budget of a slow recovery.
It was not: the node is ready after 5 to 6 s, which is when that budget would start. The three nodes share one core, the catch-up takes about half of it in those seconds,
and the rest depends on whether the core is as fast as during the calibration.

| Budget of a slow recovery | Mean rate over 15 s, % of the offered one | An emptied node at 90% of capacity: ready after; rate meanwhile |
| --- | --- | --- |
| Half of the capacity | 75, 82, 70, 75, 103, 112 | 38 s; 70% |
| Four fifths | 60, 70, 80, 59, 117, 91 | 51 s; 91% |

Four fifths gave that test nothing, so the budget is unchanged.

## No rate at all

The doubling rate and the halved budget are deleted. A transfer is open until a block is three quarters of a period old, and then keeps four times the log's rate.
The links' windows and the threads' priorities divide the rest, and [the window](one-controller.md) admits what the blocks then finish. The copy's speed was not measured again.

## Recovery beside a saturated core

Without the halved budget, `test_emptied_node_becomes_ready_near_capacity` failed now and then. Each thread's CPU time, sampled every 3 s, showed two phases.

1. **Snapshots**, for 28 to 41 s. The `Recovery` lane needs about 9 CPU-s, and got a quarter of the core that the three nodes share.
2. **Blocks.** The copied blocks filled the history backlog, which stops the lane until `Background` has flushed them. That lane has niceness 10 and got 5% of the core.
   The siblings took the freed time and admitted more, so the lag fell by only two blocks per second.

Each row is one run from the same stored ledger of 1.75 GiB, offered 400,000/s on a busy machine whose core carried about 350,000/s.

| Variant | Ready after | Committed meanwhile |
| --- | --- | --- |
| Unchanged | Over 77 s | 335,000/s |
| The `Recovery` lane flushes a backlog itself, until the replica has reached the watermark | 34 s | 252,000/s |
| That, with 16 threads instead of 4 | 33 s | 201,000/s |
| That, and requests of 1 s of blocks | 33 s | 223,000/s |
| The flush, such requests, and each task's result returned at once | 40 s | 204,000/s |
| Those three, with 64 snapshots at once | 31 s, with 7 blocks in its worst 6 s | 215,000/s |
| Those three, with niceness 0 | 25 s | 156,000/s |
| The flush and such requests, with niceness 0 | 21 s | 172,000/s |

**The flush was kept.** Niceness 0 is in `5712fe11`, and was withdrawn for the costs below. The window admits what the blocks then finish, so load yields only where a core is short.
The first guess was that one block per request and round trip limited the second phase. Larger requests and earlier results gained nothing.

Not built: a lower credit during a recovery. A window's rate is only a lower bound of the capacity, so any fraction of it would also limit a cluster with idle cores.

With the test's own calibration, at a capacity of 390,000/s both times, the node was ready after 55 s before the change, and after 16 s with it.
With the [limit on blocks](catch-up.md#sources-that-yield-to-their-own-blocks) too, it took 25 s at a capacity of 336,000/s.

### What niceness 0 costs

- **Siblings on the same core.** `test_commit_rate_recovers_after_repeated_stalls` had 85 to 128% of the offered rate in five runs on a busy machine, and one failed with a gap of 5.6 s, which has no trace.
  Six traced copies at a fixed 445,000/s had 69 to 124%, and gaps of 1.0, 1.0, 1.0, 1.3, 2.5 and 3.3 s. The 3.3 s were those in which the restarted node replayed its log, so its four threads probably starved the rounds.
  The 2.5 s came long after the recovery. No run had niceness 5 for comparison. A value between the two is the next thing to try.
- **Moves** share the lane, so they preceded the rounds of their destination. That was not measured. A lane of their own would avoid it.

The first version of `recovery_of_a_restarted_node_does_not_wait_for_the_background_lane` passed without the flush, because an outage of 12 s fitted into the backlog. After 30 s, the node needs 10 s with it, and over 40 s without.
