# What a stored ID costs

## Problem

`national` has half a lookup per write, and nine in ten find their ID. After [small-lookups](small-lookups.md), the `historyquery` threads still took 23% of the nodes' samples
at 150,000/s. A profile with call stacks gave, in percent of all samples:

| Cause | Share |
| --- | --- |
| Deserializing the earlier holds and settlements of a page, to skip them | About 6 |
| Verifying pages of about 7 KB | 2.0 |
| Formatting a file's name, and finding its copy by that name | 2.1 |
| Searching the memory blocks | 2.0 |
| The event loop's sums over all memory blocks | 1.0 |

A file without a copy in memory also cost an `open` and a `close` per lookup. At 1.25M/s those copies hold about six seconds.

## Changes

`lookup_benchmark --lookup-id-count 16`, in CPU ns per ID, as the median and the maximum of three runs. The versions ran concurrently on a shared 32-core virtual machine,
at a load average of about 70. Each row includes those above it. The changes within a row were not measured separately.

| Change | Recent | Any age | Any age, `--recent-file-mib 0` | Absent |
| --- | --- | --- | --- | --- |
| Before | 2,968; 2,994 | 7,837; 7,882 | 18,527; 19,705 | 388; 398 |
| Holds and settlements have a length and groups instead of postcard. A block with actual legs has pages of 32 operations. | 2,439; 2,481 | 5,297; 5,444 | 15,605; 16,057 | 385; 402 |
| A search ends at its first hit. Names are formatted once, descriptors stay open, and index pages have 128 entries. | 1,737; 1,777 | 3,372; 3,477 | 9,510; 9,586 | 407; 413 |

[Slices](index-slices.md) then replaced the small index pages. The same comparison with `--shard-count 4`, at a load average of about 100:

| Version | Recent | Any age | Absent |
| --- | --- | --- | --- |
| Before | 2,530; 3,022 | 6,853; 8,461 | 362; 457 |
| With slices | 1,629; 1,866 | 3,094; 3,578 | 358; 395 |
| The next page and a chain's first entry are prefetched | 1,353; 1,521 | 2,667; 3,186 | 373; 429 |

- **The groups** also serve batches, so validation, the ID check and execution decode them too.
- **The page count determines the export order**, on which replicas must agree. No block of a release up to 0.4.0 has actual legs, so each keeps its order when it is encoded again.
- **The first hit** is used twice: after the memory blocks, and before the runs that have no filter in memory. So a recent lookup reads nothing from an index that has outgrown its memory.
  The cross-check looks for a second record, and so searches the earlier blocks separately.
- **A read first tries the page cache** with `RWF_NOWAIT`. Only after a miss are the other pages prefetched, which saves a system call per cached page.
- **Flush decisions** use running totals of the memory blocks' sizes.

## What failed

The first encoder sorted row indices by page and gathered the rows. A plain payment's append took 66 ns instead of 58, in two runs each. The kept one scatters rows into one buffer.
It was about 8% slower than the per-page buffers that it replaced, in noisy runs, and allocates nothing per page. The first was not committed.

I expected one exact index of recent IDs per shard to be necessary. The profile showed the opposite order: decoding the page cost seven times as much as the runs' filters.

## What remains

An index entry still takes about 14 bytes. Its 40-bit hash rebuilds the filters at each merge, so it cannot be truncated.
The feed decodes each page and encodes it as a batch, which took 1.5% of the samples.
