# listed-2: A lost archive object of locally deleted blocks loses their outcomes

Status: open. No recovery exists once the only copy is lost. Prevention by a second copy is left to try, and was not attempted. Found by a model that read the manual.

**How it shows.** With `local_history_mib` on every replica, an object is lost or corrupt after they have deleted its blocks. Balances stay right and nothing is paid twice, but those records are gone, and their IDs get no outcome.

**Why the outcomes cannot be recovered.** Take two runs in which one block has the payments A and B of equal amounts between the same accounts, and funds for one. A commits in the first run, and B in the second.
After the deletion, the nodes keep balances, ID ranges, index entries and checksums. Of these, only the checksums differ, and they are too short to determine a block of many such pairs.
So after the object's loss, any outcome for A is wrong in some run that the nodes cannot distinguish.

**Preventing the loss needs a second copy.** None of these was built.

| Option | Problem |
| --- | --- |
| One row deletes nothing | It works today, because `local_history_mib` is a key of each node file. That row's disks then grow without bound, which the key exists to prevent. |
| Nodes delete only what two archives hold | **This is a fix for one failed store, and was too large for this round.** Uploads, verification, heads, seals and restores all assume one archive. |
| Parity objects in the same archive | They survive one lost object, but not a lost bucket or an expiry rule. |
| A deletion first writes each object's *replacement* below `repairs/` | Readers already fall back to those, so this is the smallest fix for one lost object. It doubles the archive. The backup lists `repairs/` whole, the scrub would have to verify both copies and restore a lost one, and the tests of declared losses would have to remove both. |

No design survives the loss of all its stores: history grows without bound, so bounded disks cannot hold it.

**Tests.** The expected failure `known_bug_locally_deleted_payments_keep_their_outcomes_without_the_archive`. `lost_or_corrupt_objects_are_reported_and_decide_nothing` shows that no ID is paid twice.
