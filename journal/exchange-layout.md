# Exchange layout

## Problem

Four rounds per block connect every shard with every other: 14,400 pairs at 120 shards. On the test
VMs one small message costs 250 to 300 us of CPU (send plus receive) and one bulk byte about 9 ns,
so the number of frames matters more than anything that the executor does. A paused machine must
also not stall the block, and must not leave it half merged.

## Options

The counts are arithmetic for 16 nodes (rows of 6, 5 and 5), 120 shards and 200 ms blocks, at 275 us
per frame. Only the last option was built.

| Option | Frames sent per node and block | CPU | With one node paused |
| --- | --- | --- | --- |
| One message per shard pair | 24 x 96 x 4 = 9,216 | 2.5 s per block: impossible | |
| One leader per shard executes; one frame per peer | 15 x 4 = 60 | 8% | An election per shard, and the half-sent round needs a rollback or a log |
| All replicas execute and send to all replicas | 15 x 4 = 60, with three times the bytes | 8%, plus 0.5 us per payment | No delay |
| **All replicas execute and exchange within their row** | 4 x 4 = 16 | 2% | One timeout, then another row supplies the bytes |

Measured before the project began: an all-to-all round of small messages took p50 1.2, 6 and 25 ms
(p99 7, 38 and 95 ms) on 4, 16 and 64 of these VMs. That also favours small groups.

## Decisions

- **One job per round.** A node takes every ready shard through a round in one job, and one job makes
  one frame per peer. No timer is involved: the shards become ready together because each incoming
  frame covers all of them. A shard that is late runs in a later job and costs one more frame.
- **Coverage, not presence.** A bundle lists its source and destination shards, and only non-empty
  messages have bytes. A round completes only when every source is covered.
- **The node is its own peer.** Messages between shards of one node take the same path through a
  loopback queue. The first draft delivered them directly, and could not ask itself again for a
  message that a replica had dropped while it was replaying its log; with one row nobody else has it.
- **Subscription is also retransmission.** There is no acknowledgement in the exchange. A lost frame
  looks like a late source, and the subscription asks for the retained rounds again.
- **No second checksum on frames.** TLS authenticates every byte. Entries also carry a chained hash
  from their writer to the cut, and effects a chained digest, which cover the disks and the memory of
  the nodes between.
