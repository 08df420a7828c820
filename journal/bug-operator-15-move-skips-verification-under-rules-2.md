# operator-15: While an upgrade is unfinished, `node remove` drops the node that has the last intact copy of archived blocks

Status: fixed

**Found by** the `operator` tester, a model acting as a tester.

**How it showed.** Under rules version 2, a running node that could not verify the archive was removed within 20 s. It had the last intact copy of an object's blocks.

**Cause.** Below rules version 3 no archive message is sent, because 0.2.0 cannot decode one. The destination still counted its unsent request as unanswered, and took the source for stopped after 5 s.

**Fix.** Under those rules the destination sends a ping, which every release answers, and any frame of the source shows that it runs. While it does, the destination
reads the objects of the blocks that it did not copy. It waits at a lost one, which the source repairs unasked, until that is intact or declared lost.

Waiting for rules version 3 instead was rejected: the waiting move can block the removal of the down node that holds the version back.

**Test.** `removal_during_an_upgrade_from_rules_version_2_waits_for_a_slow_repair` (simulator), which failed without the fix. It is the report's case without a lost mount.

**Script.** It shows the bug on be566a7, and passes now; one run each.

**Cost.** Under rules version 2, a move to a node that skips deleted blocks reads their objects once more.
