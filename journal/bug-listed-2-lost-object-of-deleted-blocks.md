# listed-2: A lost archive object of locally deleted blocks loses their outcomes

Status: open. No recovery exists once the only copy is lost. Prevention by a second copy was [attempted and reverted](#the-attempt). Found by a model that read the manual.

**How it shows.** With `local_history_mib` on every replica, an object is lost or corrupt after they have deleted its blocks. Balances stay right and nothing is paid twice, but those records are gone, and their IDs get no outcome.

**Why the outcomes cannot be recovered.** Take two runs in which one block has the payments A and B of equal amounts between the same accounts, and funds for one. A commits in the first run, and B in the second.
After the deletion, the nodes keep balances, ID ranges, index entries and checksums. Of these, only the checksums differ, and they are too short to determine a block of many such pairs.
So after the object's loss, any outcome for A is wrong in some run that the nodes cannot distinguish.

**Preventing the loss needs a second copy.** A variant of the last option was built.

| Option | Problem |
| --- | --- |
| One row deletes nothing | It works today, because `local_history_mib` is a key of each node file. That row's disks then grow without bound, which the key exists to prevent. |
| Nodes delete only what two archives hold | **This is a fix for one failed store, and was too large for this round.** Uploads, verification, heads, seals and restores all assume one archive. |
| Parity objects in the same archive | They survive one lost object, but not a lost bucket or an expiry rule. |
| A deletion first writes each object's *replacement* below `repairs/` | Readers already fall back to those, so this is the smallest fix for one lost object. It doubles the archive. The backup lists `repairs/` whole, the scrub would have to verify both copies and restore a lost one, and the tests of declared losses would have to remove both. |

No design survives the loss of all its stores: history grows without bound, so bounded disks cannot hold it.

## The attempt

Commit `cf3c0f16`, reverted by `7d937b3b`, has about 100 lines. A deletion writes each object's bytes to `ID/copies/`, and reads them back. The scrub rewrites a missing or corrupt copy of deleted blocks, and a repair first tries the copy.
It uses no replacement, because those have no hash, and each read after a loss and each audit lists all of them.

| Check | Result |
| --- | --- |
| The expected failure, which removes every history object | All outcomes are returned. |
| A new test loses the originals, then the copies, and then the originals again | Passes |
| A new test loses a replacement of deleted blocks | **Fails: the records are lost.** A replacement has no copy, and a repair could find one only through a further listing. |
| 31 existing storage tests of the archive | 5 fail. One expects a loss that is now repaired, three take a copy for a history object, and the sample of repair objects panics. |
| 63 other simulator scenarios of the archive, deletions and the scrub, on an earlier revision that also checked the markers in a deletion | One that loses an object fails. |
| The cluster and system tests, and the simulator's seeds | Not run. Those that lose an object would have to lose its copy too. |

The expected failure also ran on that earlier revision. The costs follow from the code, and were not measured. Deleted history takes twice the space. The first deletion of an object makes five transfers instead of one, and
each later deletion and scrub two, although deletions [already fall behind](bug-known-20-archive-falls-behind.md). A restore does not read copies, so an operator would have to put one back.

It was reverted because it is incomplete, and because the remaining tests could not be adapted and run before the release. The design is not refuted. **Left to try:** copies of replacements, and a marker that saves the siblings' reads.

**Tests.** The expected failure `known_bug_locally_deleted_payments_keep_their_outcomes_without_the_archive`. `lost_or_corrupt_objects_are_reported_and_decide_nothing` shows that no ID is paid twice.
