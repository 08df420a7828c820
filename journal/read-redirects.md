# Why reads wait

## Problem

`national` is sustained only if balance reads and recent lookups have a p99 of 100 ms. A read takes microseconds, but took seconds.

| Cause | Evidence | Fix |
| --- | --- | --- |
| Lookups read the disk, and filled the client's window of 16,384 keys per node, which balance reads shared. | At 750,000 writes/s, balance reads had a p99 of 1.0 to 2.2 s, although no block took 0.3 s. With [retained blocks](retained-blocks.md) it was 83 to 121 ms. | Those, and a window for each of the two kinds, for nodes that lack the memory. |
| A client learns of a block when the two fastest rows have decided its first grants. Each later read needs that block finished in the client's own row. | On 20 noisy machines in five rows, that row trailed by 100 to 400 ms, and reads had a p99 of 640 ms. | The redirect below. |
| The rest of that block. | On the idle machine, a median of 37 ms from the first grants to the end, 20 of them in the last step. | None here. P4 requires this wait. |

## Options for a slow row

| Option | Verdict |
| --- | --- |
| Replying to writes only once the client's row has finished | Not built. It moves the same wait to the writes, and gives up the replies from siblings' decisions. |
| Answering early for accounts that the block does not name | Not built. A call has many accounts, and 60% of them were just written. |
| The client asks every row which has the block | Not built. It adds a round trip to every read, and sends all reads to one row. |
| The node hints at a sibling, and still answers | Not built. A row that trails because it is busy would keep its reads, and the fastest rows would execute them again. |
| **The node ends the read, and names the siblings** | Chosen. |

A replica already gets each sibling's digest when that sibling finishes. Once two agree, both can answer. At each tick, the replica redirects the reads that have been answerable
there for 20 ms plus the round trip to that row. Rows that finish together never redirect. Neither does a node with many callers, because each would send frames to a further row.

The sibling checks the read's minimum block like any other, so a wrong redirect costs only time. `reads_leave_a_replica_that_lacks_a_block_of_its_siblings` has the case in the simulator.
