# Starting the next block early

## Problem

Blocks execute one after another, and each waits four times for the slowest node of its row. On 192
one-core VMs a normal block took 85 ms, and the median core was 70% idle. Yet after one slow block the
backlog did not drain: blocks then took 200 ms or more. A trace of all nodes showed where. From the end
of a block to the last node's demands for the next took 80 to 165 ms of that. In a backlog this job
coincides with the clients' frames, and the slowest of 64 VMs needs three to four times the median.

The job (decoding, the duplicate check, combining) needs no balance. It depends on the previous block
only through deferred payments and repeated IDs, and most blocks have neither.

## First design: preparation

| Option | Verdict |
| --- | --- |
| Decode and check each entry when it arrives | Not built. That adds work just before the cut, where a delay makes entries miss it. |
| Send the demands early too | Not built. It saves two more hops, but a receiver must then know that no shard deferred anything, which one that copied the previous block does not. |
| Merge blocks during a backlog | Not built for 200 ms blocks. Caps are per block, and every merged payment waits 200 ms longer. |
| **Compute the demands early, and keep them if both assumptions held** | Chosen. It is local to a replica, and changes no message. |

Preparation has its own lane at a lower priority, so that it does not delay the current block's short
rounds. When that block ends, the replica looks the prepared IDs up in that one block. A hit or a
deferred payment discards the work. A shard whose last block had either does not prepare, so `contended`
and retries pay nothing.

### Result

192 VMs at 13M/s, which is just above their capacity; alternating runs of 20 s on one cluster:

| Preparation | Committed/s | p99 |
| --- | --- | --- |
| Off | 11.1M, 12.0M | 1,974 and 1,253 ms |
| On | 12.8M, 12.8M | 721 and 537 ms |

It gains nothing where the slowest node's CPU is the limit. 16, 48 and 96 nodes, overloaded side by side,
committed the same with and without it, within a noise of 10%.

With the lookup in the previous block removed, 20 of the first 107 simulator seeds fail, so the
simulator does cover this path.

## Second design: the pipeline

Preparation failed exactly when it was needed, with binding limits or retries, and it left the bulk round between two blocks. Commit
`89146d5` replaces it. A block's first demands now never depend on its predecessor's outcomes, so they are sent as soon as the cut
arrives and the block before that predecessor is finished.

| Dependency | Solution | Rejected |
| --- | --- | --- |
| An ID of the unfinished block | That block's admission table is kept, and probed. The repeat adds no demand, and is resolved when its own block is staged. | Waiting for history. |
| Deferred payments | Their demands are separate messages. The owner puts each before its source's bulk message, which gives the same entries in the same order as one message did. So no outcome changes. | Sending the bulk round once a shard knows its own queue: shards then send at different times, and relays wait for them. |
| Whether those messages exist | Only the last pass defers, and every shard knows whether it ran. The first byte of effects and checkpoints records that. | Awaiting them in every block: one more round. Asking for them after a copied block: a bypass timeout at each return to execution. |

The first demands always run in their own lane, so there is one path with and without a backlog. History and effects are encoded in a
block's last step, after its replies, but still before the next block's grants. Moving that out would need reads and the ID
window to tolerate a history that lags the ledger; it was not built.

### Result

The load model at a scale of 20, over 8 s, with and without starting a block before its predecessor is finished. It was not measured on
real machines, nor against preparation.

| Nodes, traffic and offered rate | Without | With |
| --- | --- | --- |
| 16, `peak`, 7M/s | 4.55M/s | 4.73M/s |
| 16, `peak`, 4.4M/s: p99 of two seeds | 1,376 and 346 ms | 1,816 and 349 ms |
| 48, `peak`, 12M/s: p99 of two seeds | 337 and 1,900 ms | 336 and 991 ms |
| 16, `contended`, five overloads of 1.7 to 3M/s | 0.84, 1.10, 1.26, 1.36 and 1.86M/s | 1.11, 1.05, 1.32, 1.70 and 1.75M/s |

The mean gain under `contended` overload is 8%, which is within the spread between seeds. Below capacity a block ends before the next cut,
and nothing changes.

## The design in 0.5.0

A shard sends the first demands of block N+1 while block N is still in its rounds. They depend
on N only through the IDs that N admitted, so they are the same whenever a replica computes them. An owner buffers them, with their
account operations, until N is finished. A repeat of an unfinished ID adds no demand, and gets its result with its own block.

Only the last pass defers payments. If N ran it, N+1 has one more message from each shard, with the demands of its deferred payments.
It travels in N's last frame. Effects and checkpoints record whether it is due, for a replica that does not execute N.
