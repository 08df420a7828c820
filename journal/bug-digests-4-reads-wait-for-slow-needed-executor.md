# digests-4: With one node down and one slow, reads and replies wait for seconds

Status: fixed, apart from a wait that is now by design

**Found by** the tester `digests`, a model, on real processes. **Promises:** F6, F8.

**How it showed.** Of three nodes, one was killed, and one then needed over a second per block. Reads and payments at the healthy node repeatedly took up to about 6 s, longer than with be566a7. No answer was wrong.

**Cause.** Since [known-3](bug-known-3-tied-replicas-answer.md), an answer waits until the slow sibling has executed its block, or follows. With the cut window closed, routes change only after a block of the slow node.

1. Its delay is a median of five blocks, so it takes three slow ones to show.
2. The leader then waited until the node had been slow for 1 s, which took at least one more.
3. If only execution is slow, the node's delay as a follower is low, so it returns at once, and the wait recurs.

**Fix.** For the second cause: a backlog of seven periods counts as that second.

**Attempts.** In the simulator, with 8 seeds of 100 reads, and jobs that take up to 400 ms longer. Each cell has the range of the seeds' longest reads, and of their shares of reads over 2 s.

| Version | The whole node is slow | Only execution is slow |
| --- | --- | --- |
| Before | 4.3 to 6.5 s, 14 to 24% | 5.2 to 6.5 s, 45 to 60% |
| The fix | 3.1 to 5.4 s, 8 to 18% | 3.7 to 6.6 s, 32 to 54% |
| Also a cut window of 2 blocks | 2.8 to 5.7 s, 5 to 25% | 3.1 to 5.7 s, 14 to 46% |
| Also no return before the backoff ends | not run | 4.0 to 5.4 s, 29 to 32% |

Neither addition removes the wait, and the last leaves more blocks to [one unchecked executor](bug-known-4-follower-votes-unchecked.md). Both were dropped.
A current read needs a second execution of a new block, so it cannot be faster than the slow node. Only an unverified answer is, as in be566a7.
The changes for [rounds-3](bug-rounds-3-stalling-follower-delays-payments.md) and [runner-1](bug-runner-1-follower-lowers-admission-limit.md) do not help: the expected failure's first seed has a read of 4.5 s with and without them.

**Tests.** `backlog_makes_a_slow_executor_a_candidate_at_once` fails without the fix. The case was not run again on real processes.

**Since 0.5.0** [every result needs two executions](committed-digests.md), so the remaining wait is by design, and F6's first sentence is withdrawn.
`reads_wait_for_a_slow_needed_executor_and_resume_with_it` requires that wait, and the old bound once the node is fast again.
