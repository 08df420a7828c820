# What a shard costs

## Problem

The shard count is permanent, and bounds the cores that a row can use. A large default needs cheap shards. Each round has a message for
each pair of shards, and each hot account gets a demand from each shard, so both costs are per block and not per payment.

## Measurements

Medians of three runs on an otherwise idle 32-core AMD EPYC VM, at commit `6602b8e`. Times of one cell vary by up to 30%, with the load on
the core's other hardware thread. Bytes are exact, and include two per message for a bundle's layout.

The executor alone, in ns and message bytes per payment (`execution_benchmark --threads 4`, 40M accounts):

| Payments per block | 60 shards | 128 | 256 | 512 |
| --- | --- | --- | --- | --- |
| `peak`, 0.2M | 246; 9.4 | 199; 10.2 | 309; 11.7 | 279; 14.5 |
| 0.8M | 206; 8.8 | 206; 9.1 | 208; 9.7 | 242; 11.1 |
| 3M | 170; 8.6 | 217; 8.7 | 203; 8.9 | 205; 9.4 |
| 10M | 305; 8.5 | 224; 8.5 | 199; 8.6 | 199; 8.8 |
| `contended`, 0.2M | 652; 22.2 | 687; 24.1 | 815; 28.1 | 1,108; 39.4 |
| 0.8M | 628; 21.1 | 623; 21.8 | 646; 23.1 | 733; 26.6 |
| 3M | 730; 20.8 | 685; 21.5 | 661; 21.8 | 654; 22.9 |
| 10M | 1,155; 20.9 | 949; 21.3 | 686; 21.5 | 674; 21.9 |

The cost is flat from about 3,000 to 40,000 payments per shard and block. Below that the pairs dominate. Above it the cost rises again,
probably because a shard's arrays leave the cache; those runs have only seven blocks, so they also include the heap's growth.

Twelve local nodes with one worker each, in ns of user time and loopback bytes per payment over all nodes (`bench`, 6M accounts, the
second of two steps of 4 s):

| Load | 60 shards | 128 | 256 | 512 |
| --- | --- | --- | --- | --- |
| `peak`, 3M/s | 1,134; 84 | 1,210; 87 | 1,483; 92 | 1,927; 101 |
| `contended`, 1.25M/s | 3,482; 174 | 3,930; 184 | 5,190; 204 | 7,262; 242 |

So at these rates 256 shards cost 31% and 49% more, and **most of that is outside the executor**. In a profile of `peak` at 1.5M/s, going
from 60 to 256 shards added 100 ns per payment and replica in the event loop (smaller batches, allocations, and scans of all replicas in
each poll), 35 in the compute lane, and 12 each in the ID check and in queries.

## Options

| Option | Result |
| --- | --- |
| A bundle copies consecutive destinations at once, and an inbox refers to the bundle's payload | Kept. With 512 shards and 0.4M payments, filling the inboxes fell from 42 to 14 ns per `peak` payment, and from 95 to 41 ns per `contended` one. The earlier figures exclude packing. |
| [Renewals](renewals.md) | Kept. In that configuration `contended` fell from 35.9 to 26.8 bytes. |
| Owners announce the next pass, instead of every shard that has an undecided payment | Not built. An estimated 2 to 4% of `contended`'s executor time at 256 shards and small blocks. An owner cannot know that a payment stays undecided, so some blocks would take two more rounds. |
| Combining a hot account's demands per node | Not built. Messages would depend on a row's placement, so a sibling could not supply them. |

## Skew

An owner gets at most one demand per shard, side and rank for a hot account, so its excess does not grow with the block. The busiest
shard takes 1.1 times the mean at 60 shards. For `peak` it takes up to 1.2 times at 256 shards, and 1.4 at 512. For `contended` it takes 1.2
to 1.6 times at 256, and 1.6 to 2.7 at 512, where the worst case is about 1 ms per block. That was left as it is.

Summed over the steps, the slowest shard of each takes 1.5 to 2.9 times the mean under `contended`, and 1.2 to 2.5 times under `peak`. These
figures include timing noise. The last shards of the grant order decide most of the later passes, and another order would change outcomes.
