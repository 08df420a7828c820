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

## Stalls, slots and second round trips

That first design left a p99 of 324 ms on twenty noisy machines. On quiet ones, with half of the traffic over HTTP, balance reads took 54 ms and 125 ms at the median and the p99, and lookups 79 and 194 ms.

| Cause | Fix |
| --- | --- |
| A paused node redirects nothing, and its client suspected it after 150 ms. | A frame with reads carries a probe every 10 ms. After 20 ms of silence beyond the round trip, the client sends that node's reads to a sibling, until the node's next frame. Batches stay. |
| A redirect waited for two siblings to finish, and then for 20 ms, a round trip and a tick. | Siblings' decisions count too. A read is redirected, also on arrival, once two siblings have been ahead for 15 ms. |
| HTTP reads several balances as a snapshot, which was never redirected. | It is. A read that waits for its block has no pin. |
| A client with fewer than nine slots sent reads only in those, 50 to 150 ms apart. | It has two frames for reads per slot, up to eight. |
| An HTTP lookup read the states of its holds in a second round trip, with a second slot, possibly for a later block. | `FindPaymentsWithHolds` returns the remainders, from one shared search. |
| A minimum block that the client had not seen finished took a query without keys first. | Only a block that is not known to be cut does. |

A distant row may have no callers, and then retains no blocks. So a node redirects a lookup only after three more round trips, and a client moves one only within its region.
Among many callers, or without credit, a client sends no frequent probes and moves no read.

The simulator's load model, with 20 nodes in five rows and three regions, and one reader of all shards per row. A stall takes 10 to 300 ms. Median and p99 in ms, of two seeds together:

| Stalls | Before | Earlier redirects, and frames between few slots | Also leaving a stalled node |
| --- | --- | --- | --- |
| None | 9; 27 | 9; 27 | 8; 27 |
| Two nodes, 10% of the time | 20; 76 | 20; 80 | 19; 57 |
| All nodes, 2% | 30; 198 | 24; 195 | 25; 70 |
| Six nodes, 10 to 27% | 44; 206 | 29; 205 | 30; 101 |

I expected the earlier redirects to lower the p99. They lower only the median, because a call also has keys on the stalled node itself. The last column also has the shorter rounds of the executor.
The fixes for HTTP and for few slots are not in this model, and were not measured by themselves.

The probes add 2 to 10% to the context switches of a node's network threads. A frame also delays the next by 150 µs per query, to bound the fixed cost of queries on a node with many shards.
On four shared cores that had no measurable gain, because saturated clients already sent fewer frames.

What remains is the rest of the block in the two fastest rows, and one round trip to them.
