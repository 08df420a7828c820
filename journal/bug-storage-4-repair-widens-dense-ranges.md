# storage-4: The repair of one corrupt byte makes every later duplicate check search the whole segment

Status: not reached

**Found by** the tester `storage`, a model acting as a tester. **Promise:** F15.

**How it shows.** A corrupt segment with random 64-bit IDs is repaired: every later duplicate check searches that whole segment.

**Suspected cause,** from reading the code. `PartialSegment::append_blocks` (`crates/storage/src/history/repair.rs`) encodes **every** block again with the whole segment's `dense_range` as its window.
Originally the overlap limit (`dense_range.rs`) gave only the first 24 blocks a dense range, and sent all other IDs to the index. After the repair, all blocks have a range
that contains every future ID, so `search_part` (`lookup.rs`) searches each of them for each new ID. Blocks of up to 128 operations have no filter.

**Test.** [`test_repair_of_one_byte_keeps_the_duplicate_check_fast`](../tests/known_bugs/test_storage.py), an expected failure.
