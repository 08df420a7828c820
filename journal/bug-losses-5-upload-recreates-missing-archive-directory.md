# losses-5: An upload creates a missing archive directory again, and writes payments into it

Status: fixed

**Found by** the `losses` tester, a model acting as a tester.

**How it showed.** The archive directory vanished right after a node had read the marker. The node created it again, and left an unencrypted history object there.

**Cause.** Every write of the directory backend created all missing ancestors.

**Fix.** A write creates only directories below `ID/`. The archive's directory and `ID/` are created by a separate call, which only the first step,
`backup recreate` and a backup of stopped nodes make. The file system decides in the same `mkdir` or `open` that would write, so no interval remains between a check and the write.
That covers checkpoints, restore points, repairs and all markers.

**Test.** `write_creates_neither_the_archive_nor_a_top_directory` (`archive`), which failed with the limit removed.

**Script.** It shows the bug on be566a7, and now finds no write in 12 outages; one run each.

**Cost.** None.
