# The read side grows with the cluster

## Problem

Measured on 0.4.0: one HTTP cursor carried 1.0M operations/s, and a ClickHouse page took 11 queries and 39 ms of CPU time. Beside writes, a SQLite page had a p99 of 815 ms.
A day close needed one statement per account, and `backup create` took 78 s for 1.9 GiB with nothing new.

## Partitions

A partition is a consecutive range of payment shards. Partitions by account would bring back the fan-in of hot accounts, and every reader would fetch every shard.

The first plan for the index was a position of block, shard and index, which needs a rebuild of every store. That is unnecessary: because the ranges are consecutive,
block, partition and the index within the partition already have the feed's order. So existing stores and cursors stay valid, and only a change of the count invalidates a cursor.

Partitions are at different blocks. Dropping the newer rows after one round of queries could leave a page empty, so a read first asks for each partition's block, which reads no store.
A wrong guess was that every probe can skip the store. `account balance` then took a block that the next audit withdrew, and waited for it in vain. Only the gateway's wait and that first round skip it.

After lost blocks, a balance is counted back from the ledger's. A partition has only a part of the sum, so that step moved from the indexer to the reader.

## A list instead of an election

Every index of a partition gives the same answer for a block, so readers need not agree on one. Asking all at once would drop the slower one's connection in each read.
So a reader stays with the one that answered, and asks the others after a failure, after 1 s, or at a lag of 5 s. The backoff and the nodes' probes are deleted.
One property is gone: if only a lagging indexer is left, a read with `min_block=0` gets its older page, with its `block`, instead of an error.

## One query per page

ClickHouse 18.16, 11M entries in 17 parts, the last 20 entries of a wallet, 200 queries each, one run:

| Query | Server CPU, ms |
| --- | --- |
| `SELECT 1` | 0.55 |
| The samples | 1.35 |
| Rows with `FINAL WHERE`, as before | 6.45 |
| `FINAL PREWHERE` | 4.55 |
| The same on one thread; also without `ORDER BY`; with smaller blocks instead | 5.0; 4.65; 4.45 |
| One thread without `FINAL`, which would return replaced rows | 4.5 |

A page now reads up to 1,024 rows with `FINAL PREWHERE`, and the indexer sorts them. Only a key with more rows takes the query for samples.
The integrity check must still start after the query. Concurrent reads share it, so a single caller still pays for a whole check.

A SQLite check waited for the writer's lock during the sync of each commit. A second connection's `data_version` shows that no commit has become visible since the writer's own check, so it need not wait.

## The day close

The ledger keeps no past balances. Folding from block 1 grows with history, and the archive's checkpoints do not exist everywhere. So the close counts back from a scan.
Each block has its time, so the start needs only a lower bound, from a binary search of one shard.

## Results

The figures are [below](#measurements). The target for a ClickHouse page was a fifth of the CPU time, and 16 callers reach a third:
35 to 36 ms before, and 12 to 13 ms after. One caller gains little, 39 against 36 ms, so the check costs far more than the 5 ms of an earlier imitation. A cheaper check is the next step.

## Measurements

[measure-read-side.py](../scripts/measure-read-side.py) gave these figures for 2M operations on 200,000 accounts, with three nodes and 12 shards. The 32-core machine had a load average of up to 100.

| Measurement | Result | Runs |
| --- | --- | --- |
| Four [feed partitions](../docs/api.md#partitions): server CPU time and bytes per operation | 1.5 to 1.9 µs, 228 bytes | 3 |
| The same with gzip | 2.3 to 2.4 µs, 51 bytes | 3 |
| Indexing into SQLite: one indexer; four | 8.9 s; 2.8 s | 1 |
| CPU time of ClickHouse 18.16 and the indexer per page: 16 callers; one caller | 12 to 13 ms; 36 ms | 3; 1 |
| A SQLite page beside 20,000 payments/s, p50 / p99 | 2.4 / 188 ms | 1 |
