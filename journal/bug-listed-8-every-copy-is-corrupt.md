# listed-8: History that is corrupt in every copy is lost

Status: open, and has no fix. Found by a model that read the manual.

**How it shows.** Silent corruption reaches a block on every replica, and in the archive, before a read or the scrub finds the first one. Its records are lost, and IDs that need it get no outcome. Nothing is paid twice.

**Why it has no fix.** Take two runs that differ only in which of some equal payments of one block were refused, so their balances are equal. In both, a fault overwrites every stored copy of that block with zeros, between two reads.
Only checksums then differ, and they are too short to determine a block of many such payments. So any outcome is wrong in some run that the nodes cannot distinguish.
A disk does not report silent corruption, so a node learns of it only by a read, and some time passes between any two reads.

| Option, compared by reasoning | Why it is no fix |
| --- | --- |
| A faster scrub | It shortens the interval in proportion to the disk bandwidth that it takes. `max_verification_age` sets that for the archive. |
| More copies, or parity in each file | The loss needs a larger fault, of the same kind. |

**Tests.** The expected failure `known_bug_segment_that_is_corrupt_on_every_replica_keeps_its_outcomes`. `failed_duplicate_check_decides_nothing_until_the_segment_is_intact` shows that no ID is paid twice.
