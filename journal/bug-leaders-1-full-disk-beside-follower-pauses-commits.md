# leaders-1: Commits pause when the sibling of a follower has a full disk

Status: fixed

**Found by** the tester `leaders`, a model. **Promises:** F6, F8.

**How it showed.** One node of three is slow and was paused for 45 s, and another's disk becomes full: commits paused for 4.5 and 7.8 s. After a crash instead, they paused for 0.8 s.

**Causes,** in `sequencer/src/routes.rs`:

- The full node still reported, and had no lag because the watermark waited for it. It counted as an executor, so no majority needed the follower's votes.
- Beside a sibling that lags further, the follower has the median delay of three nodes, and so was not slow. A node that returned with an empty disk thus ended the following too.

**Fix.** A node that reports a full or stalled disk counts as silent. A follower is compared with the median of the nodes that are not recovering.
Both rules apply only where a majority can vote without that node. Otherwise a substitution would only disable the verification of the last executor.

**Rejected.** Comparing a follower only with executors also helps when the sibling returns with its data and a lag: the longest gap was 0.6 s instead of 1.1 s.
But two of three running nodes could then follow throughout an overload, with [no digest to check the third](bug-known-4-follower-votes-unchecked.md).
So commits can still wait until the nearer of two lagging voters has caught up.

**Tests.** The tester's script had a longest gap of 1.3 s, at 300,000/s. In the simulator, with four seeds each:

| Scenario `commits_continue_when_the_sibling_of_a_distant_follower_*` | Longest gap before | After |
| --- | --- | --- |
| `has_a_full_disk` | The whole 10 s | 0.9 to 1.5 s |
| `returns_with_an_empty_disk` | 3.4 to 4.2 s | 0.7 to 1.1 s |

`full_disk_that_a_majority_needs_is_not_substituted` fails without the condition on the majority.

**Cost.** A node whose disk was full, or whose sequencer write took over 1 s, follows for at least 2 s afterwards.
While a slow follower is needed, one replica executes unchecked. That state now also holds beside a full disk or a recovering node, as it does beside a crashed one.

**Not examined.** A hung disk on a node that is no sequencer voter. Only a voter's writes report a stall.
