# stores-1: ClickHouse's `CLEAR COLUMN` starts no audit

Status: fixed

**Found by** the tester `stores`, a model acting as a tester. **Promise:** X8.

**How it showed.** 10 s after `ALTER TABLE mergeledger.entries CLEAR COLUMN amount IN PARTITION 0`, a balance of 101 was read as 1 with status 200. be566a7 has it too.

**Cause.** In ClickHouse 18.16 that statement is no mutation. It changes parts in place, and keeps their names and row counts, which were all that the indexer compared.

**Fix.** The check after each query and write also lists the parts that lack a column. It includes inactive ones, because a merge fills the column with zeros.

The server keeps a merge's inputs for only 10 s, and afterwards no metadata differs from that of an ordinary merge. So an audit also follows if two checks are 10 s apart, by the server's clock, and a merge has ended between them.
A separate task checks every second. A slow insert or audit therefore causes no such gap, and no endless series of audits.

**Tests.** `cleared_column_is_indexed_again`, with and without a merge. `column_that_is_cleared_and_merged_during_a_pause_is_indexed_again` fails without the rule for gaps.

**Cost.** Two more queries of metadata per check, and one more check per second. Under load, a pause of the indexer or an outage of its link to ClickHouse of 10 s now costs an audit, as a restart of either does.
