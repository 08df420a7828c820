# Preparing the next block

## Problem

Blocks execute one after another, and each waits four times for the slowest node of its row. On 192
one-core VMs a normal block took 85 ms, and the median core was 70% idle. Yet after one slow block the
backlog did not drain: blocks then took 200 ms or more. A trace of all nodes showed where. From the end
of a block to the last node's demands for the next took 80 to 165 ms of that. In a backlog this job
coincides with the clients' frames, and the slowest of 64 VMs needs three to four times the median.

The job (decoding, the duplicate check, combining) needs no balance. It depends on the previous block
only through deferred payments and repeated IDs, and most blocks have neither.

## Options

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

## Result

192 VMs at 13M/s, which is just above their capacity; alternating runs of 20 s on one cluster:

| Preparation | Committed/s | p99 |
| --- | --- | --- |
| Off | 11.1M, 12.0M | 1,974 and 1,253 ms |
| On | 12.8M, 12.8M | 721 and 537 ms |

It gains nothing where the slowest node's CPU is the limit. 16, 48 and 96 nodes, overloaded side by side,
committed the same with and without it, within a noise of 10%.

With the lookup in the previous block removed, 20 of the first 107 simulator seeds fail, so the
simulator does cover this path.
