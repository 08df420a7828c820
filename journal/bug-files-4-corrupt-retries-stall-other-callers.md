# files-4: Retries of a corrupt block's IDs delay other tokens' payments by 6 to 9 s

Status: fixed

**Found by** the `files` tester, a model acting as a tester. **Promises:** F15, F18. The fix of [storage-5](bug-storage-5-corrupt-block-fails-other-ids.md) caused it, so no release has it.

**How it showed.** One caller retried 100,000 IDs of a block that was corrupt on the only replica. Another token's new payments and intact retries took 6 to 9 s, instead of about 1 s.

**Cause.** A failed part of 64 IDs was halved down to single IDs. That took 127 lookups and made 64 failed parts, while other IDs waited in the same cold queue.

**Fix.** After a failed lookup, one pass of `find_unreadable_positions` names the IDs that need an unreadable section. They fail as one part, and the others get an ordinary lookup.
So an error of that pass can make no ID new.

**Test.** `ids_of_a_corrupt_block_fail_as_one_part` in `node/src/ingest/id_check.rs`.

**Script.** On an overloaded machine, its longest latency was 10.9 s before the fix. With it, four runs had 1.8, 2.7, 3.0 and 7.2 s; the script's limit is 3 s.
Beside the last three, on the same cores, 0.3.0 had 1.4, 1.7 and 3.4 s. The fixed build had debug assertions, and 0.3.0 had none.

**Cost.** A failed part takes about three lookups, where 0.3.0 took one and failed its intact IDs too. In the script, the median latency was 1.5 to 1.9 s, against 0.4 to 0.6 s.
A corrupt index run fails all IDs of a part that need the index, until its rebuild, and a corrupt filter all IDs in its block's dense range. Both are as in 0.3.0.

**Without the fix.** With the halving, the test has 10 failed parts instead of one.
