# core-2: With long blocks, an emptied node restarts its snapshot in every interval and keeps nothing

Status: fixed

**Found by** the tester `core`, a model acting as a tester. **Promise:** F2.

**How it shows.** A disk is emptied under load, with blocks of 10 s: the node restarts its snapshot in every interval, and does not recover until the load ends.

**Cause.** `SnapshotThrottle` was refilled once per block interval, so a source that had used its share was silent for up to 10 s. Its rate stayed at the minimum, because
every long block takes over 150 ms. The receiver gave up after five requests of 1 s, and discarded what it had.

**Fix.** The throttle is refilled every 200 ms. A block counts as slow only beyond 75% of its interval. A receiver waits for 15 requests while the source answers its other shards.

**Cost.** With long blocks, a transfer takes more of the CPU before it yields.

**Tests.** `test_emptied_node_installs_a_snapshot_with_long_blocks` was an expected failure, and passed in one run. It was not run again without the fix.
`throttle_reopens_within_a_request_timeout_without_any_block` is a unit test of the new refill.

**Without the fix.** With one refill per 10 s, the unit test fails, and so does the new scenario `snapshot_transfer_does_not_wait_for_a_long_block`: its transfer takes 10.2 s
instead of 5.1 s, against a limit of 8 s. It passes with the old threshold of a slow block. That part and the 15 requests have only the Python test, which cannot fail CI.
