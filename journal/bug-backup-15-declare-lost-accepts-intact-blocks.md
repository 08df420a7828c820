# backup-15: `archive declare-lost` accepts blocks that are intact in the archive

Status: fixed

**Found by** the `backup` tester, a model acting as a tester.

**How it showed.** A range inside an intact object, without that object's first block, was declared lost. `backup verify` then called an intact backup not restorable.

**Cause.** `declare_blocks_lost` read only the objects that start in the range.

**Fix.** `check_blocks_are_missing` also reads the last object that starts before the range. The end of the range is bounded as in
[losses-1](bug-losses-1-future-loss-declaration-pays-twice.md).

**Test.** `only_recorded_blocks_that_are_lost_can_be_declared` (`cli`), which failed at this case without the fix.

**Script.** It shows the bug on be566a7, and passes now; one run each.

**Cost.** One more object is read.
