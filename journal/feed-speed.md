# Feed speed and memory

## Problem

Beside 16 one-core VMs at 2M payments/s, the index advanced by 0.3M/s. The indexer and ClickHouse each had an 8-core VM, and used 0.7 and
2.6 cores. Each round of the feed waited for the slowest of 60 shards, and returned one block. Separately, a backlog of 16-leg payments
aborted the indexer under 2 GiB, and 3,000 HTTP readers took a node to 1,790 MiB.

## Speed

Each shard now has a task that fetches two pages ahead. The indexer sorts 24-byte keys, and encodes rows while it sends them. ClickHouse
18.16 and the indexer share one 8-core VM: the rows are 320 MB/s, more than a VM's tunnel carries. These three changes were measured
only together. Runs have `peak` at 2M/s on 40M accounts.

| Variant | Duration | Highest lag | Cores: indexer, ClickHouse |
| --- | --- | --- | --- |
| Inserts of up to 1M rows | 30 s | 5.6 s, growing; about 1.75M/s | 1.1, 4.6 |
| **Rows gathered in groups; inserts of up to 512K rows** | 60 s | 1.4; 2.8; 2.8 s | 0.6, 6.7 |
| The same, on a contended host | 60 s | 11.4 s, growing; about 1.7M/s | 0.6, 6.3 |

Minutes after the last row's run, that VM was losing up to a third of its cores to steal time. The two runs of 2.8 s are from its replacement.

| The ledger's p99, in ms | | | | | Control |
| --- | --- | --- | --- | --- | --- |
| First 60 s of a new ledger, with the indexer | 367 | 399 | 330 | 336 | 336, without it |
| The next run on that ledger, without it | 354 | 397 | 360 | 356 | 348 |

In the first variant, one load instruction took 44% of the indexer's time: the cache miss on the operation of each sorted key. Copying 256
operations before using them overlaps those misses. Batches are written one at a time, so three inserts left two cores idle.

The limit is now ClickHouse's CPU, and its merges cost more as the table grows. So eight cores have no reserve, and longer runs, which
the VM's disk did not allow, probably need more. These were tried under a backlog on the contended VM, for about 10 s of payments each:

| Variant | Payments/s | ClickHouse cores |
| --- | --- | --- |
| `MALLOC_CONF=oversize_threshold:0` for the server, against its 1.7 cores of system time | 1.85M | 5.3, of which 1.6 in the system |
| The same, with inserts of 1M rows | 1.6M | 4.2 |

### The run that fell behind

I had blamed steal time. But on another VM, without any, the lag also grew steadily, to 6.8 s after 53 s, with 95% of the cores busy. Merges took 51%
of them, and inserts 33%. Both were reduced. Single runs of 50 or 60 s on that VM, with 4M accounts:

| Format | Rows per insert | Batch limit | Highest lag | Indexer's peak memory |
| --- | --- | --- | --- | --- |
| RowBinary | 512K | 128 MiB | 6.8 s, growing | |
| **Native** | 1M | 256 MiB | 2.2 s | 1,068 MiB |
| Native | 1.5M | 384 MiB | 4.0 s | 1,568 MiB |
| The same, and the server's allocator never returns memory | 1.5M | 384 MiB | 3.2 s | 1,418 MiB |
| Native | 2M | 384 MiB | 4.4 s | |

Native alone took the server's time for inserts of 32M synthetic payments from 45 to 34 s, and added 5 s in the indexer. Larger parts need
fewer merges, but a batch lasts as long as one insert, and the lag is about two batches. Vertical merges saved 7%, within the noise.

On other VMs, with 40M accounts (`981ab1c`), one of three runs still fell behind, without steal time. The limits are 5 s and 10%.

| Run of 60 s on new processes | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Highest lag | **7.6 s**, growing | 3.2 s | 3.4 s |
| CPU seconds of ClickHouse; of the indexer, with the accounts' creation | 509; 102 | 460; 101 | 446; 101 |
| The ledger's p99; in the next 40 s without the indexer, ms | **369**; 322 | **455**; 334 | 328; 301 |

So the p99 was 9 to 36% higher with the indexer. It always ran first, and this time there was no control for that order.

Not tried: overlapping batches, which would allow larger inserts at the same lag.

## Memory

Limits counted operations, and an operation has up to 32 entries of 112 bytes. Export pages, the indexer's queue and its batches are now
bounded in bytes, beyond one block.

| Peak resident memory of the indexer | Before | After |
| --- | --- | --- |
| SQLite, the start of a backlog of 400,000 16-leg payments | 1,380 MiB | 390 MiB |
| SQLite, a backlog of 18M single-leg payments | | 1,137 MiB |
| ClickHouse, 40M accounts and then 2M payments/s | | 688 to 946 MiB |

HTTP readers share fetches and a 64 MiB cache of whole, encoded blocks. A cache per shard would fetch less for `limit=1`, but each long poll
would then make 60 lookups per block. Responses have a budget of their own. Holding it until a connection had sent the bytes was wrong:
the server has no write timeout, so 50 stalled readers would have blocked all others. A task now sends a page in chunks for up to 30 s.
