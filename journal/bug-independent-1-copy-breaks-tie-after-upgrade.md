# independent-1: A copy breaks a tie right after an upgrade

Status: fixed, except if every replica has a gap

**Found by** a model, in the [independent check](independent-check.md) of 0.5.0.

**How it showed.** A cluster of 0.4.0 confirmed a mint of 100 and stopped. Node 1 got the log of a separately run copy, node 3 was emptied, and all started as 0.5.0.
Node 3 copied node 1, and the correct node 2 exited. The mint lost its outcome, and a burn of 500,000 committed, in 3 of 3 runs.
With node 3 intact or merely behind, or without the upgrade, node 1 exited and every answer was right.

**Cause.** The last watermark of 0.4.0 has no digest. So `CommittedDigests` let any data match it, and `ChainCheck` applied any copy up to it. This is the remainder of [safety-1](bug-safety-1-copy-confirms-diverged-replica.md).

**Fix.** A replica whose own files do not reach such a watermark copies nothing until it has polled its siblings for their digests of it (`node/src/replica/digest_poll.rs`).
It needs a majority of equal digests, or an answer from every sibling and no difference. It then verifies its copy against that digest, as against a committed one.

| Option, compared by reading | Problem |
| --- | --- |
| A replica that has copied does not vote while two siblings differ | It must remember that across a restart, and a copy in its log looks like a follower's of 0.4.0. |
| The first committed digest needs every replica | Any stopped node halts every upgrade. |
| **Poll before copying** | The cost below. It stores nothing. |

**Cost.** Right after an upgrade or a restore, a replica that is behind waits for a sibling that is down, until that one starts, if need be on an empty disk.
Beside two siblings that differ it waits for an operator, where its own older blocks could sometimes have decided.
If no replica reaches the watermark by itself, their logs complete each other unverified. That needs a gap on every replica.

**Tests.** `emptied_node_does_not_confirm_its_source_after_an_upgrade` failed before the fix. `digest_needs_a_majority_or_every_answer_without_a_difference` has the rule.

**The remainder has no complete fix.** If every replica has a gap below that watermark, no digest of it exists: the sequencer has none, and no replica can compute one. Each copied block must continue the hash chain of the block before it,
so a foreign log wins only if it supplies the last blocks before the watermark. If it is the only log that has them, nothing is left to compare them with, and refusing them would also halt every ledger whose logs are all correct.
If a sibling has those blocks beyond its gap, a comparison could halt the shard instead. That is not built: it needs three damaged logs and a foreign one at the same first start.

Since 0.6.0, a node that is [declared lost](bug-migration-7-lagging-replica-halts-upgrade.md) counts like an empty one.

**Expected failure.** `known_bug_copy_does_not_win_if_every_replica_has_a_gap` removes blocks from the logs of the same fixture.
