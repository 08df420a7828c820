# safety-1: A copy confirms its diverged source

Status: fixed

**Found by** the tester `safety`, a model, in 0.4.0.

**How it showed.** Node 3 was down while a mint of 100 was confirmed. Node 1 then got the shard files of a separately run copy of the cluster. Node 3 copied them, and the two outvoted node 2:
the mint had no outcome, and a burn of 500,000 committed.

**Cause.** Nothing recorded which digest the watermark had certified, and a copy voted for its source.

**Fix and cost.** See [committed digests](committed-digests.md). Node 3 discards the copy, and node 1 exits. The upgrade needed [a further fix](bug-independent-1-copy-breaks-tie-after-upgrade.md).

**Tests.** `copy_of_a_diverged_executor_is_discarded_and_the_correct_chain_continues` fails with the planted bug `UnlinkedCopyIsApplied`.
`test_lagging_replica_does_not_confirm_a_copy_*` in `tests/system` use real processes.
