# listed-7: A restore loses the outcomes after the last tail

Status: open. It has no fix unless payments stop with the archive. Found by a model that read the manual.

**How it shows.** Every node is lost, and the ledger is restored. Confirmed outcomes after the last [tail](tails.md) are gone: under 2 s of them, or those of an archive outage. Their IDs are new again.

**Why no restore can have them.** Take two runs in which the archive becomes unreachable, and all nodes are destroyed a minute later. In the first, a payment is confirmed during that minute, and in the second nobody sends it.
The archive has the same bytes in both, so both restores give the same ledger, which is wrong for one. The first run must be possible, because an archive outage must not halt a running cluster.
The same holds without an outage, for the time between a confirmation and its upload.

**Earlier attempts.** [`backup replay`](replay-after-restore.md) resubmitted a saved feed, and caused about 35 bugs. Tails replaced it, and cut the loss from 10 to 20 s to under 2 s.

**The alternative, which was not built.** A node withholds each outcome until its block is restorable. That loses nothing, but adds an upload and its verification to every payment's latency, and makes the archive a single point of failure.
A caller can have that today: it treats an outcome as final once `restorable_block` in `status` has reached its block.

**Tests.** The expected failure `known_bug_restore_has_a_payment_that_was_confirmed_during_an_archive_outage`. `killed_cluster_loses_at_most_two_seconds` bounds the loss.
