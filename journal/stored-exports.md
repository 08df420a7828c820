# Exporting stored blocks

## Problem

For the feed, a node decoded each page into a table and encoded that table as a batch. Under `national` that was about a sixth of the `historyquery` threads' samples.

## Options

| Option | Verdict |
| --- | --- |
| Send the pages | Not built. Every client would need the decoder of the disk format, and the wire format would change with it. |
| **Copy each body from its page into the batch** | Chosen. A batch could always carry any body in the encoding that pages use, so clients are unchanged. |

IDs, plain transfers and actual legs are still converted. A transfer with several legs is a little larger on the wire, because its legs are in no packed column.
Exports with a scope or a list of accounts, the hash of `audit`, and blocks with a reserved ID take the earlier path.

## Result

Three local nodes on four shared cores, `national` at 150,000/s with 12 shards, so that a shard has the rate of 750,000/s with 60. Built without LTO. The versions alternated on a busy machine.
The same commit lets the ID check encode a part of a batch without copying its operations, and match open holds without a tree. CPU-s per million writes:

| Threads | Before | After |
| --- | --- | --- |
| `historyquery` | 1.69; 1.86; 1.87 | 1.47; 1.49; 1.64 |
| `idcheck` | 0.72; 0.72; 0.77 | 0.63; 0.64; 0.60 |
| `compute`, which is unchanged | 3.06; 3.00; 3.29 | 2.96; 3.00; 2.72 |

## What remains

A lookup takes about 2 µs. Over half of that is fetching, verifying and scanning a page of 32 records. Smaller pages would change the order of the feed in blocks that 0.5.0 has written.

The search for parents is no bottleneck. With a generator that was changed for one run each, the `idcheck` threads took 1.5 CPU-s/M with 0.3 refunds per write, and 1.4 with those refunds on 60 parents.
The nodes took 14.8 CPU-s/M in the first run, in which the four cores were saturated.
