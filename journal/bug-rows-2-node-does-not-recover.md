# rows-2: A node does not recover after changes of the rows

Status: gone, because [changing the rows](changing-rows.md) was withdrawn. Its cause was not fixed.

**Found by** a sweep at `fce9e902`. Of the `--rows` seeds 3,000 to 7,999, only 7825 failed. The ordinary seeds 10,000 to 18,999 and the `--wallet` seeds 20,000 to 25,999 all passed.

**How it shows.** After the faults have ended, not every node recovers within 60 s. The run stops there, before the history checker.

**Cause.** Not traced.

**Test.** `known_bug_every_node_recovers_after_row_changes`, an expected failure. A change of timing can make its seed pass without a fix.
