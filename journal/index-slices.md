# Reading less of the index

## Problem

A search read and verified a whole index page of 512 entries, about 7 KB. That is the cost of each stored random ID, and of each new one once the filters have outgrown their memory.
The memory also held too few IDs: at 10 bits per ID, 15% of new IDs needed a read.

## Options

| Option | Result |
| --- | --- |
| Pages of 128 entries wherever a filter has 16 bits per key | Their fences take 1.25 bits per ID instead of 0.3. `filters_of_16_bits_per_id_rule_out_99_percent_beside_a_full_cache` failed with 1.3% of IDs unresolved. |
| The same from 20 bits per key | Passed, and was committed as "End a history search at its first hit". It does nothing for large runs, and at ten times the memory all of it is one bit per ID. |
| **Eight slices per page, each with its own checksum** | No memory. A key's distance from its page's fences predicts one or two slices. |
| A binary fuse filter | Not built. At 9 bits per key it leaves no room for fences and merges, and three replicas would build it at each merge. |

A search accepts slices only if their checksums match and their keys enclose its own. Otherwise it reads the whole page, which alone decides that a file is corrupt.
So clustered keys cost a second read, and never a wrong answer. Runs of earlier releases have no slices, and are never searched for any, because callers chose some of their bytes.

The smallest filter now has 8 bits per key instead of 10. It passes about 3% of absent keys instead of 1.1%.

## Measurements

`history_benchmark --block-operation-count 1000 --random-percent 100` on tmpfs, one run each, on a shared 32-core virtual machine at a load average of 70 to 110.

With `--shard-count 2 --cache-mib 16`. "Before" already has the small pages:

| Bits of memory per stored ID | 17 | 14 | 12.5 | 11 | 10 | 9 |
| --- | --- | --- | --- | --- | --- | --- |
| Reads per new ID, before | 0.005 | 0.009 | 0.011 | 0.048 | 0.155 | 0.206 |
| After | 0.005 | 0.011 | 0.019 | 0.030 | 0.039 | 0.081 |

With `--shard-count 1 --cache-mib 4`, both versions at once. "Before" has none of [these changes](stored-lookups.md) either:

| IDs, as a multiple of what 10 bits each allow | 0 to 1 | 1 to 2 | 2 to 3 | 3 to 4 | 5 to 6 | 7 to 8 | 9 to 10 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reads per new ID, after | 0.01 | 0.35 | 0.66 | 0.78 | 0.87 | 0.91 | 0.94 |
| ns per check, before | 209 | 1,918 | 3,300 | 3,616 | 3,399 | 4,418 | 3,848 |
| After | 126 | 897 | 1,645 | 2,145 | 2,017 | 2,373 | 2,791 |

tmpfs rejects `RWF_NOWAIT`, so each read there also makes a prefetch call. No run read from a device, and none went through a node.

## Old time-ordered IDs

`history_benchmark --shard-count 2 --block-operation-count 3333`, within the memory, in CPU ns per payment of one run each:

| IDs | Check | Maintenance | Bytes per payment |
| --- | --- | --- | --- |
| UUIDv7, up to 0.4 s old | 12 | 23 | 28 |
| Up to 10 minutes old | 192 | 144 | 38 |
| Up to 2 days old | 198 | 153 | 39 |
| Random | 170 | 114 | 44 |

So IDs whose ages vary that much cost about as much as random ones. They have index entries, and only the runs that have no key in their range need no filter for them.

## Through a node

One node with two workers, 12 shards and `history_cache_mib = 4`, which holds 3.3 million IDs at 10 bits each. `bench --workload random-ids` at 100,000/s, with the index in the page cache. One run on a busy machine:

| IDs, as a multiple of that | 0 to 1 | 1.5 | 2 | 3 | 4 to 4.7 |
| --- | --- | --- | --- | --- | --- |
| Node CPU µs per payment | 1.6 to 2.0 | 2.8 | 3.4 | 4.1 | 4.6 to 6.0 |

So a saturated node would keep about 40% of its first rate, and **the target of 60% at ten times the memory is missed**. Over a third of `history_benchmark`'s samples at that size are the kernel's
search of the page cache and its copy. A mapping would avoid both, but turns a read error into a signal. A cold page cache was not measured.

## Sizing in 0.5.0

divided by the nodes in a row. The default follows from the machine's memory, or from its control group's limit, and the node
logs it at startup. With 4 GiB it holds about 1.2 billion IDs: the IDs of 50 minutes at 2M/s in rows of 5.

Up to half of what the filters leave keeps recent payments in memory, as far back as lookups and refunds frequently reach. A payment takes about 10 bytes more there than on disk.

Above about 10 million accounts per node, the default shrinks by the memory of the further accounts. Set a lower value if nodes share a machine; `local start` does.

Past that size, a new random ID needs up to one disk read, on the node that accepts it. The rate of random IDs then depends on the
disk's random reads per second. The reads per ID level off at about five times that size:

| Random IDs, as a multiple of what the memory holds | 1 | 1 to 2 | 2 to 3 | 3 to 4 | 5 to 6 | 9 to 10 |
| --- | --- | --- | --- | --- | --- | --- |
| Reads per new ID | 0.04 | 0.35 | 0.66 | 0.78 | 0.87 | 0.94 |

These were [measured](index-slices.md) with `history_benchmark`. A read takes about 1.5 KB and 3 µs of CPU time, besides the disk's own cost.
Time-ordered IDs whose ages vary by minutes or more cost about as much CPU time as random ones, and take memory while new IDs can fall among them.
The rate keeps falling while the index outgrows the page cache: [three one-core machines](archive.md#second-long-runs) with an earlier release committed
about 280,000/s at 3 times that size, and 141,000/s at 10 times.
