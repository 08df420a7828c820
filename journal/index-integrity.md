# Index integrity

## Problem

Mint 100, snapshot ClickHouse, mint 900, restore the snapshot, mint 5. The statement closed at 105 with exit code 0. The indexer kept
its position in memory, and wrote a later checkpoint over the gap. SQLite's `.restore` had the same effect. A power loss is worse:
ClickHouse does not sync inserts, so it can keep a checkpoint and lose any part before it.

## Options

The rejected ones were not built.

| Option | Result |
| --- | --- |
| Read the checkpoint before each write | Finds a rollback, but no lost part, and reads are wrong until the next write |
| Compare row totals only | Repeated writes leave duplicates, which hide an equal loss |
| Count each block's rows for every query | Exact, but `block` is no prefix of the key, so it reads the whole table |
| **Count them in an audit, and check after each query whether one is due** | Chosen |

On ClickHouse, `block_sizes` has each block's row counts and its predecessor. An audit is due if a row in a `Memory` table is gone,
which shows a restart; if `system.mutations` changed; or if `system.parts` has too few rows. The server's uptime would also show a
restart, but only to a second. The audit counts without `FINAL`, and uses it only for the blocks that differ.

SQLite loses only whole transactions, so comparing its checkpoint and inode suffices. Triggers move the checkpoint back when any
program deletes a row, also while no indexer runs.

The check follows the query, so it covers a loss during it. A repair between the two would hide that loss, so a query that overlaps
a load of the checkpoint is repeated. A repair writes everything after the first incomplete block again: identical rows are harmless.

A store of 0.2.0 has no sizes. Reading all history again would make an upgrade an outage, so they are derived from its rows. A whole
block that it had already lost is then found only by the comparison of a statement with the ledger's current balance.

## Two indexers

0.5.0 has [replaced this election with a list](read-side.md#a-list-instead-of-an-election).

The indexer that started last took all queries, even with an empty store, and kept them after it died. Registering only at the current block
would leave a first indexer's readers with "no indexer" during its whole backlog. So each indexer asks the registered one for its own
block once per second, and replaces it if that fails. This needed no change in the sequencer. Two indexers that cannot reach each
other replace each other repeatedly; both still answer only from complete blocks.

## Checksums (0.4.0)

These replace the row counts, the derived sizes and SQLite's triggers. Each block's checksum covers every column of its rows and its predecessor, and is
computed only from the feed. A block is served if the audit has matched its rows with that checksum, or with the feed. Between audits, SQLite's
`data_version` and the file's change time show another writer. On ClickHouse, each known part must be covered by an active one, and no table may have more rows than were inserted.

Comparing each answer with the ledger's balance was rejected without being built: it misses lost references, and losses that sum to 0.

For a failed writeback, SQLite now syncs each commit and checkpoint, and an I/O error causes an audit after the page cache is dropped. No test injects that fault.

**Cost,** not measured: each start reads all columns of the whole store, ClickHouse scans use `FINAL`, and an older store is compared once with the whole feed.

[listed-12](bug-listed-12-copy-during-sqlite-checkpoint.md) has the check during a SQLite checkpoint. [reports-5](bug-reports-5-clickhouse-ttl-gives-wrong-balances.md) has the checks of ClickHouse since 0.5.0.

## Behavior in 0.5.0

| Read | Result |
| --- | --- |
| Entries, or payments by reference | A page ends before the lost blocks, and the next one is `blocks_lost`. Entries before them need `to_block`. |
| A balance before the first loss | As usual |
| A balance after the last loss | Counted back from the ledger's current balance, so it waits for the index to reach the current block. |
| A balance within or between losses, or at a time that no operation of their partition separates from them | `blocks_lost` |

Each block is stored with a checksum of its rows. At its start, the indexer runs an *audit*: it reads the whole store and compares the checksums.
After every query and write, it checks whether anything else may have changed the store, such as a restore, a restart, another program's
write or a failed sync. If so, it audits again, and rewrites the blocks from the first wrong one. Reads wait for the blocks that they need.

A corrupt SQLite index is deleted and rebuilt. If neither its header nor its schema identifies it as an index, the indexer exits, and you delete it. If a store has rows that the ledger lacks, the indexer exits, and needs an empty store.

Concurrent reads share the check that follows them, which runs at most every 50 ms. Reads and indexing wait for an [audit](../docs/statements.md#lost-rows) after each restart of the server and each `ALTER`, and if the server merged parts while the indexer was paused or cut off for 10 s. Its duration grows with the store.

After any change to the tables, a read gives the right answer or an error:

| Change | Effect |
| --- | --- |
| Another column, column order, index or codec | None, after the audit |
| Deleted or changed rows; a dropped partition or table | The indexer writes the rows again. |
| A TTL; another engine or key; a dropped, renamed or retyped column | Reads fail, and `status` names the table. Undo the change, or drop the table to have it rebuilt. |
| A row policy that hides rows from the indexer; a setting that truncates or caches its results | Reads fail until you remove it. |
