# What one connection carries

## Problem

With [replies from the fastest row](fastest-row.md), 12 eight-core machines still fell from 14M/s to between 3 and 8M/s, with idle cores. Cuts reached single nodes
up to 500 ms late, and one node stayed 5 s behind while it received a constant 60 MB/s.

## The network

Plain sockets between the same machines:

| Traffic | Result |
| --- | --- |
| To 11 peers at once | 230 to 450 MB/s per machine, each way |
| One connection to each of two peers | mostly 30 to 60 MB/s per connection |
| Four connections to each of two peers | 47 to 170 MB/s per peer |
| 1.2 MB to each of three peers, every 200 ms | 23 to 35 ms |
| The disk, direct and synced | 0.8 to 2.8 GB/s |

A node replicates to two siblings, and sent most of a block's entries in the last third of the interval. So the limit was one connection, at a
sixth of the machine's bandwidth. Entries that waited 120 ms were sent again, which doubled the queue.

My first guess was BBR, the machines' congestion control. CUBIC and Reno were no faster in the table's tests or in the ledger.

## Options

Single runs of 7 s, `peak`. Cells are the p99 in ms, or in brackets what a saturated cluster committed. The hosts' load varied between runs.

| 12 x 8 cores, 64 shards | 12M/s | 16M/s | 20M/s | 24M/s |
| --- | --- | --- | --- | --- |
| Four more connections for frames over 64 KiB | 408 | 483 | (12.7M) | |
| Siblings spread over four nodes per row | 360 | 434 | 852 | |
| Both | 381 | 455 | 672 | |
| Spread, with the rolling ID filter | | 432 | 498 | (17.9M) |
| Both, with that filter | | 436, 434 | 516, (15.2M) | (21.4M), (12.1M) |

| 24 x 8 cores, 192 shards | 28M/s | 35M/s | 45M/s |
| --- | --- | --- | --- |
| Release 0.2.0 | 561 | | |
| Neither | 379 | 492 | (21.3M) |
| More connections | 401 | (17.8M) | (19.9M) |
| More connections, and spread | 403 | 438 | 729 |
| The same, with each round sent whole instead of in parts | 403 | 442 | 729 |
| The same in parts, with timeouts of 600 and 250 ms for entries and rounds | 397 | 432 | 750 |
| **More connections, and eight client flushes per block instead of four** | 338 | 381 | 496 |

Even flushes gained the most, so a client now flushes as often as its frames exceed 48 KiB, up to ten times per block. An entry's timeout restarts
when its predecessor is certified. [Scaling](scaling.md) has each switch alone on 48 machines.
