# independent-1: A copy breaks a tie right after an upgrade

Status: not reached

**Found by** a model, in the [independent check](independent-check.md) of 0.5.0.

**How it showed.** A cluster of 0.4.0 confirmed a mint of 100 and stopped. Node 1 got the log of a separately run copy, node 3 was emptied, and all started as 0.5.0.
Node 3 copied node 1, and the correct node 2 exited. The mint lost its outcome, and a burn of 500,000 committed, in 3 of 3 runs.
With node 3 intact or merely behind, or without the upgrade, node 1 exited and every answer was right.

**Cause.** The last watermark of 0.4.0 has no digest. So `CommittedDigests` lets any data match it, and `ChainCheck` applies any copy up to it. This is the remainder of [safety-1](bug-safety-1-copy-confirms-diverged-replica.md).

**Possible fix, not tried.** A replica that has copied up to such a watermark does not vote while two siblings differ there. That must survive its restart, and needs a rule for a sibling that is down.

**Test.** `known_bug_emptied_node_confirms_its_source_after_an_upgrade`.
