# What became of the intermittent and weakened tests of 0.5.0?

The rows are those that a model listed at `14d9c165`. [replaced-tests](replaced-tests.md) has the original changes.
A model that wrote none of those changes checked them, and restored what it could. The verdicts are model-labelled.
It wrote the replacements and new tests below, which [another model has checked](replaced-tests.md#after-069100bb).
The runs shared a machine with a load average of 80 to 575 on 32 cores. "Read" means that nothing was run.

| Row | State now | Evidence |
| --- | --- | --- |
| flaky-1, the rate after repeated stalls | **Remains, with its original bound.** `6a6c702e` applied the 70% to the lower of two calibrations, before and after the run. [Its check](replaced-tests.md#after-069100bb) found that weaker, so it was reverted. | The replacement passed 10 of 10 runs, with niceness -19. Two would have failed the former bound, at 54% and 69%. It was not run against known-18, because the harness cannot start 0.3.0. See [below](#the-cause-of-flaky-1). |
| flaky-2, `national` | Cause fixed in [flaky-2](bug-flaky-2-national-test-needs-a-lucky-seed.md). As strict: no assertion changed. | Read |
| flaky-3, strict verdicts that depend on timing | **Partly remains.** sweep-6, sweep-7 and leads-5 are no longer expected failures. A simulation's verdict changes only with the code. The expected failures of known-19 and memory-1 still use real time. | Read |
| flaky-4, known-16 | Its expected failure is a simulation. As strict. | Read |
| flaky-4, the stalling follower | **Cause fixed,** with the same bound of 3 s. Other programs took the follower's 30 ms per cycle, so the test now has niceness -19. | On three busy cores, the slowest payment exceeded 3 s in 9 of 12 runs of a copy. With that niceness, it took 1.3 to 1.9 s in 6 of 6. The test then passed 10 of 10 runs on busy cores. |
| sweep-7 | A false alarm, and the check is fixed. As strict: it still counts the diverged node's blocks. Its seed no longer reaches the fix. | See weak-11. |
| weak-1, commits beside a slow follower | **Remains, by design.** A result needs two executions, so no latency bound can hold during the fault. The tests bound the watermark during it, and the rate and gap after it. | Read |
| weak-2, memory | **Remains.** [memory-1](bug-memory-1-resident-memory-exceeds-its-bounds.md) is open, and its author found the original bounds at their threshold, so they would be intermittent. | Read |
| weak-3, 500 clients | **Remains.** Only a simulation requires that they work. | Two new tests were discarded. At 1,000/s, the clients' TLS handshakes timed out. At 5,000/s, with three nodes on one core, a run of 30 s had not ended after 125 s. One run each, not traced. |
| weak-4, the leader's short pause | Restored earlier: 450 ms at both phases. | Read |
| weak-5, three blocks | **Restored** at 200 ms, with the same 1,000 captures, in the simulator's `captures_through_all_rows_*`. The test on real processes keeps blocks of 1 s. | Four seeds pass. |
| weak-5, mass expiry | **Restored:** all 300,000 holds must be open, and batches have 300 captures. If the holds are not decided 2 s before their expiry, the setup is repeated with a later one. | 10 of 10 runs, three of them on two busy cores |
| weak-5, the wallet's history | **Restored:** over 3,000 commits. | The same 10 runs. Another had 9,298 commits. |
| weak-6, replaced seeds | **Partly remains.** sweep-4 has directed scenarios with the original 2.8 s, and an expected failure. What remains of sweep-6 has no test. | Read, and see weak-11. |
| weak-7, narrower promises | known-1, -6, -10 and -27 have strict expected failures again. The bugs are open. | Read |
| weak-8, an outdated archive during the upgrade | Covered by `upgrade_does_not_extend_an_archive_*`. As strict: it compares every object, for three releases. | Read |
| weak-8, the verified block | **Restored:** exactly the last block before the corrupt checkpoint. | The same 10 runs |
| weak-8, the rest | **Remains.** A copy that lacks only an upload is known-1's expected failure. While a restart waits for the archive's head, `backup create` only times out, and `status` names the copy. | One run showed that error. |
| weak-9, unattended restarts | **Remains, by design.** A full restart waits for the archive, which fences old disks. | Read |
| weak-10, offline backups | **Restored.** Only a backup of a minority may report a loss. | The three tests that became stricter passed 10 of 10, 11 of 11, and 10 of 11 runs. That one failed earlier, in a running cluster's `backup create`, at a load average over 300. |
| weak-10, restores and `backup list` | As strict as the manual: every restore of an unsealed ledger names its last block first. A later listed block follows from tails. | Read |
| weak-11, pinned seeds | **Five of seven tests pass without their fix.** Two of those fixes now have unit tests. **Three remain;** see [below](#pinned-seeds). | Each fix was undone in turn. |
| weak-11, the rest | **Remains.** The seeds are still shared among more settings. Ignoring a diverged process's duplicates is right, because its blocks are wrong by construction. | Read |
| weak-12, a tied node's restart in a partition | **Replaced** by `tied_node_answers_no_read_*`, which restarts either node. The original required no serving replica. Such a node now accepts batches for a while, so the test requires that it answers no read of a disputed block. | 16 runs pass. A second test requires that the planted bug `OneExecutionIsVerified` fails it. |
| weak-12, old and new settlements | **Partly remains.** `deferred_refunds_of_0_4_0_count_*` races them on one fixture, instead of 3,000 random cases. | Read |
| weak-12, one 404 | As strict. A 404 takes a block, so a second one would need a payment that misses its block. | Read |
| weak-13, the lagging indexer and the snapshot rate | **Remains, by design.** Both mechanisms are deleted. | Read |
| weak-14, truncated bodies | **Restored** for every generated body. The one of over 64 KiB also gets every 97th length, and its last 49. All of its lengths took over a minute. | Passes |
| weak-14, `own-files` | **Restored:** it is corrupted at the same offsets as the other files, and no file or block may be lost. The scrub still does not read it. | Passes |
| weak-14, the rest | As strict. `/v1/accounts/null` is no conforming request, and the other checks still cover it. The extra page is exactly that of `own-files`. | Read |
| weak-15 | As strict, with the same bounds. | Only the earlier reviews were read. |
| frames-1 | **Replaced.** The first batch is abandoned too, so the lock is free before the second would get 429. | The same 10 runs. It fails without either half of the fix. |
| The split of libraries-6's test | As strict: each part has its former steps and assertions. | The refund's part passes 3 of 3 runs, and fails with the server of 0.5.0. The lookup's part fails 51 of 51 lookups in each run. |

## The cause of flaky-1

The test offers 70% of a capacity that it measures for 6 s, and requires 70% of that. On one virtual core, calibrations gave 447,000 to 1,163,000 payments/s.
The failing runs had a high calibration, or lost part of their core to other programs afterwards. A run at 892,000/s committed 57% of its load, and one at 580,000/s drained its backlog at 157%.

A timed Python loop on the same core was tried as a measure of its speed, and not committed. It did not predict the capacity: at equal loop speeds, the nodes committed 762,000 and 1,069,000 payments per CPU second.

So the test can fail if its core becomes slower after the calibration. The run at 57% also had a gap of 3.6 s, beside other programs on both of its cores. The simulator's `commit_rate_recovers_after_repeated_stalls` has the exact bound, over 40 seeds.

## Pinned seeds

| Fix | Its pinned seeds without it | Now |
| --- | --- | --- |
| sweep-5, sweep-8 | Fail | Unchanged. A change of timing can end their triggers. |
| A release that takes a refund's reservation (wallet seed 2563) | Pass | `release_of_a_payment_cannot_take_the_reservation_of_a_refund` fails without it. |
| sweep-6 | Pass | `slow_current_block_raises_the_processing_time_before_it_ends` fails without its first half. The follower's yielding was not checked by itself. |
| [digests-6](bug-digests-6-verified-block-sends-wrong-rounds.md) (seed 39104) | Pass | **No test is known to detect it.** It showed in one seed of 70,000. |
| A wrong copy beside a running execution (seed 951) | Pass | **No test is known to detect it.** The sweep of 2,000 seeds without it was stopped unfinished. |
| sweep-7 (seed 24138) | Pass | **No test.** Its return would be a false alarm of the simulator. |

The seeds stay in `seeds.rs`, where they are ordinary random runs.
