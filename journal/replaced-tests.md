# Are the replaced tests of 0.4.0 as strict?

A fault test keeps its limits, timing, workload and seed. A wrong one is replaced by one as strict.
A model that wrote none of these changes compared the tests of `29d8d292` with those of `d35f26b5`. The verdicts are model-labelled.

It read the diffs of the system tests, the Python tests, and the simulator's scenarios and checks. Of the other Rust tests, it read only the hunks
that remove an assertion, a test, a constant or a duration. It judged deleted Rust files by their authors' reasons. Later commits are not reviewed.

## Weaker

| Tests | Change | Verdict |
| --- | --- | --- |
| Constant memory with full caches | The 5% apply to any 50 s within 120 s, so a step of up to 25% passes. | Still detects a leak. The original bound is now an expected failure of [memory-1](bug-memory-1-resident-memory-exceeds-its-bounds.md). |
| Saturated CPU, 12 nodes | Subtracts 1.5 bytes per cached byte, a factor fitted to the product. | The factor 1 is now an expected failure of memory-1. |
| Saturated CPU, 3 nodes | The memory bound applies only with full caches. | The bound on a new cluster is now an expected failure of memory-1. |
| 500 clients | Now an expected failure of known-19, with up to 2,000 clients. | The original load and bound are its second step. Only the simulator guards the partial fix. |
| sweep-4, seeds 62871 and 88443 | Replaced by a passing scenario with the same limit. | The bug is open. The scenario with other pauses is now its expected failure. |
| Seeded runs | Half of the seeds have sweeps, and a fifth have wrong data. | More coverage, but a pinned seed may no longer reach its bug's trigger. Not checked. |
| Divergence in seeded runs | Real miscomputations, only under rules 5. | Earlier rules have no such fault. |
| known-27 | Requires a status without account data, instead of a refused configuration. | The promise is narrower, as the README says. |
| known-10, a padded ID outside the sample | The expected failure became the rule: it is another payment. | The promise is withdrawn. The behavior is unchanged. |
| Removal beside a slow repair under rules 2 | Deleted with the destination's verification. | Restored under current rules as `removal_waits_for_a_slow_repair`, with the same delay and timeout. It timed out because a step verified one object; a step now verifies up to 16, or 8 MiB. |
| Tie scenarios | Require a node that does not serve, instead of no serving replica. The restart has no partition. | Follows from committed digests. A tied node's restart in a partition lost its scenario. |
| `backup list` after `backup create` | Requires that block or a later one. | Follows from tails. |
| Offline backups and restores in system tests | Their helper accepts a reported loss. | A needless refusal passes. The test of confirmed payments accepts none. |

## As strict, or without a mechanism to test

| Tests | Change | Verdict |
| --- | --- | --- |
| Seven `commits_continue_*`, and the needed follower's scenarios | Require a wait, then a resumption. | Promise withdrawn. Four had lost their gap bound, and one its p99 bound. These now apply after the resumption, which may take 60 s. |
| Digest votes, copies of a diverged executor, rejected effects, three planted bugs | Replaced by foreign disks, miscomputations and new planted bugs. | Mechanism deleted. |
| Replay and its lock, keyless creation, wire versions 2 to 4, manifests | Deleted. | Mechanism deleted. |
| `timing_dependent` | Every system test can fail, and every expected failure is strict. | Stricter. |
| The check of moves | Counts only synced writes. | Stricter. |
| known-20, runner-1 | Lower bounds. | Stricter. |
| known-4, sweep-3, manuals-5, tools-6, versions-1, the truncated file of known-10 | No longer expected failures. | Stricter. |
| Bulk batches at a separate gateway | The callers have their own process, and must commit. | Same load and bound. |
| Payments during an archive failure | The fault starts after the first archived block. | Same duration and bounds. |
| Closing recipe, future statements, import totals, host names | Assert the new refusals. | As strict. |
| Node killed during a local deletion | The file name pattern has format 3's version field. | As strict. A pattern that matches nothing times out. |
