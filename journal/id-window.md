# The cost of the ID window, and of history

## Problem

Under a backlog, each ID probed the filter of every memory block that it overlapped, at the writer and at every replica. Random IDs
had one filter over all memory blocks, but every append updated it between two blocks, for 26 ns per payment in a node's profile.

All figures are CPU ns per payment on a shared 32-core machine at a load average of 40 to 70. The versions of a comparison ran
concurrently, once unless stated. Differences under 20% are noise.

## Options

`history_benchmark --shard-count 6 --block-operation-count 16000 --random-percent 100 --lag-block-count LAG`, the replica's search:

| Option | Lag 1 | Lag 4 | Lag 16 | Verdict |
| --- | --- | --- | --- | --- |
| The filter of unflushed outliers | 41 | 41 | 37 | It also costs each append 10 to 20 ns. |
| Only the blocks' own filters | 17 | 30 | 78 | The writer, which searches all memory blocks, pays up to 48 ns more. |
| **A rolling filter of all IDs, which lookups fill** | 30 | 32 | 35 | Chosen, and now a [hash table](small-lookups.md). It exists only while lookups would make over five probes per appended ID. |
| **The same, loading its cache lines in order first** | | 23 against 33 | 30 against 35 | Kept. A separate run. |
| An exact table, which each append updates | | | | Not built: several times the memory, and `peak` would pay for it without a backlog. |

## Result

Before and after. Ages are uniform, and independent for each ID (`--max-age-millis`). Only one replica of three is an ID's writer.

| IDs | Writer, lag 0 | Replica, lag 0 | Lag 1 | Lag 4 | Lag 16 | Append, lag 0 |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 0.4 s old | 49, 54 | 2, 2 | 13, 12 | 12, 14 | 15, 16 | 38, 36 |
| 0 to 2 s | 73, 42 | 2, 2 | 29, 35 | 45, 34 | 61, 40 | 50, 45 |
| 0 to 30 s | 207, 202 | 2, 2 | 66, 32 | 85, 42 | 74, 53 | 75, 52 |
| Random | 199, 189 | 2, 2 | 45, 22 | 46, 24 | 53, 30 | 71, 50 |

The window's cost now depends little on the lag. **An ID's total cost still depends on its age.** If the ages in one block differ by over
2 s, most IDs are outliers, and cost as much as random ones in the writer's search and in index maintenance.

## Other changes

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Filling all pages in one scan of the rows, instead of reading the rows in page order | Append of 16,000 rows, two runs | 32, 29 | 22, 23 |
| The same | 100,000 rows; 1,000 rows | 82; 29 | 39; 26 |
| The same in one loop with the hash, appending to each page's `Vec`. Not kept: about 175 instructions per row | 16,000 rows, two runs | 32, 29 | 32, 40 |
| The check in memory searches up to 512 candidates in the copies of recent files | Both ID check lanes of three local nodes, `bursts` at 500,000/s | 154 + 114 cold | 234 + 1, while the other lanes took 15% longer |
| Those copies are in the heap, instead of a new mapping per MiB. Its CPU gain was within the noise | Page faults, and peak resident MiB, for 80 million payments in the benchmark | 568,486; 741 | 42,984; 871 |

## Wrong guesses

The probes of overlapping blocks were expected to explain a backlog's cost. In the profile of an overloaded local cluster, the window's search
was about a tenth of the demand lane. The executor's admission, which also probes the unfinished block's IDs, was a fifth, and late IDs
added index maintenance.

The heap recycles the copies of recent files only once their 512 MiB are full. Until then it grows by the history that a node writes.

## On eight-core machines

Under a backlog, the demand lane of the slowest node took about 1.9 times as long per payment. The executor's duplicate check rose from 14% to 21% of that lane, and the
window's search from under 2% to about 15%. The unfinished block's set used linear probing over 4-byte slots, and compared the ID itself for each occupied one.
It is now a `hashbrown` table, in which a new ID reads only one-byte tags. That change was not timed alone.

**History off the path between two blocks** is the commit "Encode a block's history when a reader first needs it". The next ID check or first demands then encode it.
Switched on and off during overloaded runs, it changed the committed rate by +1 and -6% on 12 x 8, and by +12, -1 and 0% on 16 x 1. The +12% is against a baseline that was
itself 11% below the defaults. It was removed: a reader that forgot to complete the history would pay an ID twice.
