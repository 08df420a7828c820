# stores-1: ClickHouse's `CLEAR COLUMN` starts no audit

Status: partly fixed

**Found by** the tester `stores`, a model acting as a tester. **Promise:** X8.

**How it showed.** 10 s after `ALTER TABLE mergeledger.entries CLEAR COLUMN amount IN PARTITION 0`, a balance of 101 was read as 1 with status 200. be566a7 has it too.

**Cause.** In ClickHouse 18.16 that statement is no mutation. It changes parts in place, and keeps their names and row counts, which were all that the indexer compared.

**Fix.** The check after each query and write also lists the parts that lack a column. It includes inactive ones, because a merge fills the column with zeros.

**What remains.** The server keeps a merge's inputs for 10 s, and the indexer checks every second. If it is paused or cut off for longer, while someone clears a column and a merge follows, no metadata differs from that of an ordinary merge: names, row counts and uncompressed sizes are equal. Only the next audit, at a restart, finds it.

Two fixes were rejected. An audit after every gap of 10 s would read the whole store whenever one insert is slow, and so never catch up. Making every column part of the key forbids the statement, but a repair could then no longer replace a wrong row.

**Tests.** `cleared_column_is_indexed_again`, with and without a merge. `known_bug_column_that_is_cleared_and_merged_during_a_pause_is_unnoticed` shows what remains.

**Cost.** One more query of metadata per check.
