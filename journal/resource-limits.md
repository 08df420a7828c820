# Bounding what a caller can hold

## Problem

Idle connections used up the descriptors, and unfinished headers, unfinished frames and unread replies took gigabytes. A block
above the frame limit could be neither exported nor copied. A batch of colliding IDs stalled execution for 19 s.

## Connections

| Option | Result |
| --- | --- |
| Refuse connections at a limit | Not built: whoever fills the limit first locks out everyone else. |
| One limiter per port, evicting by caller | Built, in `c552b82`. It bounds descriptors, but no buffer. |
| **One table for both ports, with a charge for each buffer** | Chosen. One eviction path serves both limits. |

An honest caller holds a buffer briefly, so the oldest buffer goes first. The limiter contributed one rule: anonymous connections
are evicted first only while they are an eighth of the table. Otherwise new callers evict each other before they can authenticate.

Charging encoded sizes was wrong: a `Ping` and its response take two bytes each on the wire, and wait in decoded form. With 24
connections that read nothing, a revoked certificate took 4.5 GiB and a valid one 7.0 GiB. Charges now include the decoded size.
Revoked certificates have their own small budget. Closing them at once would turn `revoked` into an unknown outcome.

Peers' connections are outside the table. A replaced one was read to its end without a limit, so 1,100 of one certificate stopped a
node under `ulimit -n 1024`.

## Blocks

The writer bounds what it reports as certified, so the sequencer needs no sizes. Fragments are in the transport, below all message
types, which also frees clusters whose blocks were cut without a bound. Requests cannot be fragmented.

At first the writer learned from each cut how far its stream was taken. A lagging node's feed skips cuts, and after a full one the
writer reported the same position until the next epoch. Every feed update now carries the node's cut positions.

## Hashes

The executor's seeds came from the digest and from the first accounts, which callers can read. They are now random per process.
History's hash is part of the disk format and cannot be seeded. There a page with many candidates is searched by row, and IDs with
one index key share a candidate, so both costs are linear.

## Connections in 0.5.0

| Limit | Value | When it is reached |
| --- | --- | --- |
| Callers' connections, over both ports | Half of the open-file limit, and at most 2,048 per GiB of memory (at least 8,192); 2,500 without valid credentials | The longest unused one is closed, those without credentials first, but none whose complete HTTP request awaits its response. |
| HTTP requests in flight | 16,384 per GiB of memory (at least 65,536), on at most 7/8 of the connections | A further one gets 429. |
| Unfinished requests and unread replies, over both ports | 128 MiB older than 5 s; 512 MiB in all | The connection with the oldest buffer is closed. |
| Connections of revoked certificates | 5 s each; 16 MiB of requests in all | The connection is closed. |
| Connections of one peer | 3 | The oldest one is closed. |
| HTTP request line and headers | 80 KiB | 431. |
| Request frame | 64 MiB | The connection is closed. Nodes send larger frames in fragments. |
| One node's operations for one shard in one block | 16 MiB | The rest waits for the next block. |
| Unhandled request bytes per node | 8 MiB | The node stops reading from clients. |
| Unread response bytes per client | 256 MiB | The connection is closed. |
| Unsent bytes per peer | 32 MiB | Frames are dropped; the protocol resends or fetches them. |
| No TCP acknowledgement | 1.6 s for a peer, 10 s for a client | The connection is closed and dialled again. |

## The gateway's budgets

| Limit | Value |
| --- | --- |
| Operations in a batch | 100,000 |
| Body of a batch | 64 MiB |
| Body of a lookup | 3 MiB |
| Body on other routes | 64 KiB |
| One operation in a batch. A longer one is `invalid`, with the `id` null | 64 KiB |
| Account IDs in a URL | 2,500 |
| IDs in a lookup | 10,000 |
| Batches at one gateway, until each has its results and its reply is sent, also after the caller disconnects. A batch counts as its body or, if that is more, 512 bytes per operation or 1,024 per settlement, 64 per further leg, and its error messages | 512 MiB |
| The same for reads, each as 8 KiB, and a read of several IDs also as its body and 1 KiB per ID. One token thus has at most 28,672 pending reads | 256 MiB |
| The same for other requests | 128 MiB, and as much again for the role `admin` |
| Pages of the feed, pages of the index, and lists of settlements that one gateway builds or sends. A further request waits up to 10 s, and then gets 429 | 128 MiB each |
| Lists of accounts and payments above 64 KiB that one gateway sends. A further one gets 429 | 128 MiB |
| Time to read a page, a list or the results of a batch, after which the connection closes | 30 s |

A `Content-Length` above the limit gets 413 before the body is read. One token holds at most 7/8 of the
body memory that other tokens leave free.

A gateway has one thread per core, up to 8. Each divides its throughput max-min fairly among tokens, and one submits all batches above 256 KiB.
A token's batches with over 16,384 legs beyond each payment's first run one at a time, with at most 65,536 such legs per block. After 30 s of waiting, all their results are `unknown`.
Give bulk jobs their own token. While writes wait over 100 ms for a thread of a separate gateway, it answers 429 to the reads of busy tokens.
