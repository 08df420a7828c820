# sweep-3: with short blocks, executors without a link verify each other late

Status: fixed

**In 0.5.0.** The [committed digest](committed-digests.md) now verifies both executors, and no follower forwards a digest.
The former expected failure passes unchanged, as `executors_without_a_link_keep_the_normal_latency_with_short_blocks`. The rest of this file describes 0.4.0.

**Found by** the simulator, run by a model: seed 19780 with `--archive-loss` at commit ef829127. It was not tried on real processes.

**How it showed.** Three nodes had blocks of 121 ms. Node 1 followed after it had recovered from an empty disk, and then the link between nodes 2 and 3
failed in both directions. From three seconds later on, 20 of 69 calls took over 500 ms, against a limit of 11. The watermark advanced only every 605 ms,
by four blocks. The archive has no part in it.

**Cause.** The executors [verify each other's blocks](bug-known-3-tied-replicas-answer.md#results-need-two-replicas) through their follower, which forwards a digest
only in response to a repeated one (`node/src/replica/digests.rs`). An executor repeats its digest `retransmit_timeout` (120 ms) after it last sent *any* digest.
With a block interval near or below that timeout, each new block restarts the timer. So the repeat often comes only once the cut window has closed.

That can also keep a healthy node following. After each jump of the watermark, the leader measured a delay of 126 ms for node 1, and restarted its backoff.

**Fix.** None.

**Failed attempt.** In `send_digest`, keep the time of `last_sent` if the new block is higher, and the last sent block is above both the verified block and the watermark.
The seed then passes at 12% of its latency limits, and node 1 executes again 1.6 s after the fault. The longest payment in each of eight seeds of the scenario below took:

| Block interval | The follower's job delay | Unchanged | With the attempt |
| --- | --- | --- | --- |
| 50 ms | up to 400 ms | 468 to 515 ms | 186 to 209 ms |
| 100 ms | up to 400 ms | 617 to 655 ms | 247 to 283 ms |
| 121 ms | up to 400 ms | 735 to 777 ms | 262 to 315 ms |
| 121 ms | none after the link fails | 734 to 749 ms | 130 to 169 ms |
| 200 ms (default) | up to 400 ms | 317 to 381 ms | 317 to 381 ms |

But `commits_continue_when_the_sibling_of_a_node_200_blocks_behind_fails` then had a p99 of 2,131 ms, against a limit of 2 s. The other 238 scenarios passed.
That scenario has depended on its seed before, so the attempt may only have changed its schedule. There was no time to determine that before the release,
and the attempt was dropped.

**Tests.** `known_bug_executors_without_a_link_keep_the_normal_latency_with_short_blocks` in `crates/simulator/tests/scenarios/known_bugs.rs` is the row for 100 ms,
as an expected failure. All eight of its seeds exceed 500 ms.

**Cost.** None, because the product is unchanged.
