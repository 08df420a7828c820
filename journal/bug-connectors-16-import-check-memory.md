# connectors-16: The import's check holds about 100 bytes per refused row

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** I9.

**How it showed.** A dry run of 20M payments from an unfunded account took 3.2 GB.

**Cause.** Each predicted refusal was an entry of a hash map.

**Fix.** Every prediction takes 4 bytes: its stage, and an index into the file's few distinct verdicts (`import/plan.rs`). That covers missing accounts and accounts files too.
That first fix left the 4 bytes, and 24 bytes in a hash map for each account that an earlier window changes. Both are now in a `SpillMap`, which keeps up to 1.5M accounts or 1M predictions in memory,
and the rest in an unlinked SQLite file.

**Test.** The script measures the peak: 123 bytes per further payment on 0.3.0, and 28 with the first fix, against its limit of 48. The peak for 20M rows fell from 3.2 GB to 1.1 GB. No test in CI measures memory;
the cluster tests of dry runs check the decoded predictions.

`memory_does_not_grow_with_the_changed_accounts` replaces the expected failure, `codes_beyond_the_memory_limit_are_read_back_in_order` covers the predictions, and the planner's property test
now spills every three accounts. Dry runs of mints to distinct accounts, one run each on a busy machine:

| Rows | Before (release build) | Now (development build) |
| --- | --- | --- |
| 3M | 986 MiB, 8.9 s | 976 MiB, 10.3 s |
| 8M | 1,772 MiB, 21.9 s | 1,064 MiB, 34.1 s |

That is 18 bytes per further payment instead of 165. The key takes 16.

**Cost.** Beyond those counts, the check is slower, and fails before it applies anything if the temporary directory is full. With lookups in hash order, 8M rows took 81 s, so a window's accounts are now sorted.
A file with repeated IDs also keeps each repeated key.

**Without the fix.** `memory_does_not_grow_with_the_changed_accounts` fails if the map never spills.
