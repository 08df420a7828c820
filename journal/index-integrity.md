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

**Unnoticed until the next audit:** a copy over a running SQLite file that starts and ends within one checkpoint. [reports-5](bug-reports-5-clickhouse-ttl-gives-wrong-balances.md) has the checks of ClickHouse since 0.5.0.
