# heads-7: With a slow archive, one node without it halts a restarted ledger

Status: open

**Found by** a model that attacked the fix of seals-2.

**How it shows.** All nodes restart. The leader cannot reach S3, and each request of the others takes 0.75 s. Nothing commits. With 0.3 s, the leader hands over.

**Cause,** as read. A voter is a successor only if its probe's three requests took under 2 s together.

**Not tried.** Measuring the probe's age from its end while the ledger waits for a head. Stopping the node without the archive should end the wait.

**Test.** The expected failure `test_restart_commits_beside_a_slow_archive_whichever_node_lacks_it`.
