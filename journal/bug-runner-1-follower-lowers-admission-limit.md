# runner-1: The admission limit decays beside a needed follower

Status: fixed, apart from a wait that is now by design

**Found by** the tester `runner`, a model. **Promises:** F6, F17.

**How it showed.** One node of three is down, and another follows. The capacity fell from 77M to 18M, and in one run the commits from 300,000 to 7,000/s for 2 s.

**Cause.** The median of two reports was the follower's. It waits for the watermark, so its service time is one interval at any load.
The capacity thus equalled the load, of which the only accepting node got 88%, again and again.

**Fix.** A block's time is at most that of the slowest executor (`merge_loads` in `sequencer/src/admission.rs`).

**Failed attempt.** The median of only the executors also raises the capacity where followers are a minority.
`commits_continue_when_the_sibling_of_an_overloaded_follower_fails` then had a gap of 624 ms instead of 497 ms.

**Test.** `service_time_of_a_follower_does_not_lower_the_limit`.

**Cost.** Only the nodes' windows now hold the load at what such a follower can receive.

**After that fix.** The tester's script requires a p99 of 1.3 s. On cores shared with compilers and other tests, it measured 1.8, 2.3 and 14.5 s.
The limit stayed above 55M in the first run, and dropped once in each of the others. Those runs used the failed attempt, which gives the same result for two nodes.
Three later runs had a p99 of 2.1, 2.0 and 1.2 s at 297,000 payments/s. Each had a commit gap of 1.2 s.

**Second cause,** from the nodes' trace logs. The follower executes again when its sibling fails, and replies wait for its digests. The healthy node still reported those blocks to clients as finished.
Clients then take their batches for lost, and resend them to the slow node. Its outstanding cost rose from 0 to 13M within 0.6 s.

**Second fix.** While a sibling is substituted, a node that holds every shard reports only verified blocks to clients (`find_progress_limit` in `node/src/response_frames.rs`). Votes and reports to the sequencer are unchanged.
`client_resends_no_batch_whose_block_awaits_verification` fails without it.

| Version | p99 in the tester's script, s |
| --- | --- |
| Before | 1.33, 1.47, 1.26, 1.37, 0.90, 6.03 |
| Every node always reports only verified blocks | 0.70, 0.75, 0.79, 0.96, 1.29 |
| The second fix | 0.71, 0.80, 0.81 |

Other work shared the machine, at a load average of up to 120 on 32 cores. The second row was dropped, because it failed two scenarios:
an emptied node installed 25 snapshots instead of 24, and a commit gap on six nodes just exceeded its limit of 500 ms.

**What remains.** Commits still pause for about 1 s. In one trace, the leader substituted the failed node after 0.55 s, and the slow node took about as long again for its first block.
With several nodes per row, clients learn of newer blocks from other shards, so nothing prevents those resends.

**Since 0.5.0** [every result needs two executions](committed-digests.md), so that wait is by design, and F6's first sentence is withdrawn. The same run then had a p99 of 4.7 s.
`test_commits_wait_for_a_slow_follower_and_resume_with_the_failed_row` has the same fault and load. It requires that the slow node executes every committed block, and the old latency bounds once the failed node is back.
