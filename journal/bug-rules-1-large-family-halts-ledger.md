# rules-1: One batch of refunds in one family halts all payments

Status: fixed

**Found by** the tester `rules` of 0.5.0, which is a model.

**How it showed.** A transfer had 1,000 captures, and one batch refunded each 100 times. No unrelated transfer committed for 86 s.

**Cause.** History indexed a settlement only by its family. So the duplicate check of a key, the search for a parent's state and each list decoded the whole family,
on every replica. Each record also skipped the actual legs of all earlier rows of its page, which was quadratic.

**Fix.** A lookup names its target: a record, a parent's last commit, or a range of a parent's settlements. The index has an entry for a settlement's own ID, and one
per parent and block for commits and for refusals. A new key matches no entry. The search for a state reads the newest block with a commit, and stops.
A page keeps a cursor in its actual legs, and decodes only the records of the requested parents.

| Option | Result |
| --- | --- |
| Bound a family | A party could exhaust the bound, and so prevent another's refund. |
| Select the page by the settlement's own ID | The pages determine the order of a block, which cursors and replicas' comparisons depend on. A block of 0.5.0 that is encoded again would differ. |
| A block number from which the new entries apply | A repair, an index rebuild and a saved ID list would each need it. |
| **The same pages, new index entries, and each lookup also probes the family's hash** | No file changes its layout. Runs, dense ranges, catalogs, filters and ID lists of 0.5.0 stay valid, and a rebuilt run has the new entries. |

**What remains.** One page has all settlements of a family in one block, so a lookup that hits it scans at most one block's rows.
A family's blocks in runs or dense ranges of 0.5.0 are still read for each new key, but they do not grow, and only matching records are decoded.

**Cost.** One shard's history on a disk in memory got 1,000 blocks of 2,000 captures, each of another hold, which is the common case of `national`.
The times are thread CPU time per settlement, as the median of three alternating runs of an optimized debug build on a busy machine.

| Per settlement | Before | After |
| --- | --- | --- |
| The duplicate check, on the writer | 0.13 µs | 0.28 µs |
| The search for a last commit, on the writer, unless the parent is an open hold | 0.16 µs | 0.44 µs |
| Append, flush and index merges, on each replica | 0.54 µs | 0.73 µs |
| History, with the index | 108 bytes | 123 bytes |
| Index entries, which also share the memory for filters | 1 | 2 |

The archive does not grow, because it has no index.

**Tests.** `test_refund_costs_little_after_many_refunds_in_its_family`, `lookups_read_far_fewer_pages_than_the_family_has_blocks`,
`parent_finds_its_settlements_wherever_they_are_stored`, `settlements_that_are_indexed_by_family_are_found`.
