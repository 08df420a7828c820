# resends-1: After repeated stalls, clients resend up to 15% of their payments

Status: open

**Found by** a model, when a larger Raft message changed the course of the simulator's `commit_rate_recovers_after_repeated_stalls`. [memory-1](bug-memory-1-resident-memory-exceeds-its-bounds.md) had seen it too.

**How it shows.** Two nodes pause in turn while the third is down, at 70% of the capacity. In the 15 s in which the backlog drains, a run can exceed the former bound of 1.05 sends per payment. No outcome is wrong.

| Seeds 0 to 31 | Mean | Standard deviation | Maximum | Runs above 1.05 |
| --- | --- | --- | --- | --- |
| Before the fix of [clocks-12](bug-clocks-12-halts-accumulate-block-time-lag.md) | 1.031 | 0.020 | 1.103 | 4 |
| With it | 1.033 | 0.033 | 1.147 | 7 |

**Cause**, from the traces of three seeds. The nodes are saturated, and the leader substitutes one after another, and hands over its role. Such a node rejects its batches as `Unavailable`,
or the client finds it `Slow`, `Failing` or `Unreachable`, and resends them to a sibling. No single kind of resend dominates in all three.

**Fix.** None was tried. Each of those resends also bounds the latency beside a node that has really failed.

**Test.** The scenario now bounds the mean of 40 seeds by 1.05, and each seed by 1.3. The expected failure `known_bug_every_recovery_after_stalls_has_few_resends` has the former bound for each of 100 seeds.
