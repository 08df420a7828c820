# The indexer

## Problem

History is sharded by payment ID, so an account's last 20 entries took a scan of all history, and a past balance a replay.
Indexing at the account's owner would send every payment of a hot account to one machine again.

## Choices

A separate process follows the feed into SQLite or ClickHouse. [Statements](../docs/statements.md#speed) has the main
figures. The alternatives in this list were not built.

- **Discovery.** The indexer registers its address in the cluster's configuration. An address in node files and profiles would
  need a restart of every node to add an indexer. The command line has a certificate but no token, so queries use the framed
  mutual-TLS transport instead of HTTP.
- **Exactly once on SQLite.** A batch and its checkpoint are one transaction.
- **Exactly once on ClickHouse.** A row's key is its account, block and index in the feed's order, so a repeated write gives
  identical rows. The checkpoint is written last, and queries drop duplicates. Deleting rows after the checkpoint at a restart
  would be unsafe, because an insert of the killed process can complete after the deletion.
- **Past balances.** SQLite stores a running sum, which it reads from the page that the insert changes anyway. ClickHouse sums at
  query time, because a running sum would need every account's balance in the indexer's memory. No running balance is shown:
  the feed's order inside a block is not the serial order, so it could pass a floor that the account never passed.
- **Feed cursors** name a block, a shard and an index. Pages of whole blocks would hold 400,000 operations at 2M payments/s.

## Measurements

All on one shared, overloaded machine, one run each.

ClickHouse 18.16 cannot read in key order, so a page first scanned 16 blocks, then 256, and so on. Last 20 entries of a merchant with
3M entries, through the gateway:

| Removing duplicates | p50 | p99 |
| --- | --- | --- |
| `LIMIT 1 BY block, row_index`, which sorts every row of the range | 220 ms | 289 ms |
| A plain `LIMIT`; the indexer drops duplicates, and asks again if too few rows remain | 51 ms | 135 ms |

`max_threads = 1` took a wallet's query from 28 to 18 ms, but the merchant's from 46 to 196 ms. `optimize_move_to_prewhere` and
a smaller read buffer changed nothing.

### Sampled positions

Widening reads up to 16 times too many blocks, which for a hot account that has become idle can be all its entries. A second table
now holds one position in 1,024, chosen by a hash. A page reads the account's last two samples, and then only the rows after them,
about 2,000 whatever the account's history. Samples are hints, so a crash that loses or adds some changes no answer.

`measure_clickhouse` wrote 500M synthetic payments (26 GB, 17 parts) in 275 s, with 8 of 32 otherwise idle cores. The merchant has about 48M
entries, and a wallet about 15. Medians of three runs, p50 / p99 in ms:

| Last 20 entries | Wallet | Merchant | Merchant, a day after its last payment |
| --- | --- | --- | --- |
| Widening ranges | 27 / 35 | 38 / 49 | 350 / 379 |
| Samples | 20 / 28 | 11 / 14 | 11 / 15 |

The lookup of samples still grows with the account, at a thousandth of its entries. With the default `old_parts_lifetime`, merged
parts made the directory 3.3 times the data.

### Other results

At 1M payments/s on one node, the ledger's p99 was 309 ms without the indexer and 270 ms with it. The machine's noise exceeds
the effect.

SQLite slows as the file grows: 100,000 payments/s between 2M and 6M payments, and about 43,000 from there to 20M. At 20M, the
lag reached 15 s at 25,000 payments/s, and was still growing at 28 s at 50,000. The probable cause is that each entry of a wallet
then dirties a page of its own; this was not profiled.

## Not measured

Cold reads. `measure_clickhouse`, with its inserts and audit, was also run on the engine of ClickHouse 26.12, but only 18.16 was tested as a server.
[Feed speed](feed-speed.md) has the runs on separate machines, and [index integrity](index-integrity.md) the detection of lost rows.

## Measurements of 0.3.0

The first two tables are of 0.3.0, which computed no checksums. Reads ran one at a time, with no concurrent writes, on a shared 32-core AMD EPYC. Each cell is the slowest of three or more runs, except in the last row.

| Last 20 entries, p50 / p99 | Wallet | Hottest merchant |
| --- | --- | --- |
| SQLite, 2M payments | 0.9 / 2.3 ms | 1.1 / 2.3 ms |
| SQLite, 20M payments | 2.1 / 6.5 ms | 2.2 / 6.7 ms |
| ClickHouse, 500M payments | 48 / 74 ms | 36 / 53 ms |
| The same, in the first 20 s after loading them | 81 / 147 ms | 35 / 64 ms |

SQLite had `bench --workload peak` on 1M accounts, and [measure-index.py](../scripts/measure-index.py) read through a gateway with `min_block=0`.
[measure_clickhouse.rs](../crates/indexer/examples/measure_clickhouse.rs) read synthetic payments of 40M accounts directly from ClickHouse 18.16.
Its files were in memory, and the machine's load average was about 85.

| Indexing `peak` | Payments per second | Highest lag | Disk per payment |
| --- | --- | --- | --- |
| SQLite, a backlog from 2M to 20M payments | 82,000 | | 150 bytes |
| SQLite, at 20M payments, for 60 s | 20,000; 40,000 | 22; 35 s | |
| ClickHouse, from 16 one-core VMs with 40M accounts, for 60 s | 2,000,000 | 7.6, 3.2 and 3.4 s in three runs | 65 bytes |

ClickHouse and the indexer shared an 8-core VM, and used 7.5 to 7.9 cores. **Eight cores leave no reserve at 2M payments/s**: the first run was
falling behind, and merges cost more as the table grows. The ledger's p99 was 369, 455 and 328 ms with the indexer, and then 322, 334 and 301 ms without.

SQLite writes on one core. The indexer's memory peaked at 1.3 GB, and SQLite's write-ahead log can exceed 1.6 GB under a backlog.

A past balance is one lookup on SQLite. ClickHouse sums the account's entries, which took about 200 ms for 3M of them.
