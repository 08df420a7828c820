# storage-4: The repair of one corrupt byte makes every later duplicate check search the whole segment

Status: fixed

**Found by** the tester `storage`, a model acting as a tester. **Promise:** F15.

**How it showed.** After each node had repaired one byte of a segment with random 64-bit IDs, most of a batch of 100,000 new payments timed out.

**Cause.** The repair encoded every block again, with the whole segment's dense range as its window. So each block's range contained every later ID.

**Fix.** A block that is intact locally keeps its bytes. A sibling's block gets the smallest range with all its IDs that the local index lacks, which is the original range.
Only if that index run is corrupt too does the block get the segment's range.

**Test.** `repair_keeps_the_dense_range_of_each_block` in `storage/tests/history/repair.rs`, for a corrupt byte and for a lost file. 
The script showed the bug on be566a7. On the fixed build, all 100,000 payments committed, in 9.8 s against 3.5 s before the restarts. Each is one run, on cores that other runs shared.

**Cost.** A repair looks up the IDs of the copied blocks in the index. Segments that an older release has repaired keep their wide ranges.

**Without the fix.** The test fails for the lost file if a sibling's block gets the segment's range.
