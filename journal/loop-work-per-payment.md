# The event loop's work per payment

## Problem

The event loop is a node's only serial part. Two of its costs grew with the payments, in percent of all CPU time on three one-core nodes with 12 clients:

| Work on the loop | `peak`, 1.2M/s | `contended`, 0.5M/s | `national`, 150k/s |
| --- | --- | --- | --- |
| Requests; of that, validation | 7.1; 3.8 | 4.9; 2.7 | 3.1; 1.4 |
| Selecting, copying, comparing and encoding decisions | 1.8 | 8 | 2.5 |

The ID check then decoded every batch with a settlement again, and searched for its parents alone: 3.6% of `national`.

## Validation

| Option | Verdict |
| --- | --- |
| On the connection's thread | Not built. It would decode before admission and before the scope is known, so a revoked or overloading caller could expand each byte into a row. |
| One request for all shards of a frame | Not built. A client retries and fails over by shard, and the loop would have to split the request again. The credential is now checked once per frame instead. |
| One re-encoded batch per entry | Not built. A part needs its own bytes after a skip, and at 25 operations per batch the gain is a seventh of the decoding. |
| **In the ID check's task** | Chosen. The loop reads a batch's header and shapes for its cost. The task decodes a shard's batches into one table, validates them, and makes one search for IDs and one for parents. |

An invalid batch is now rejected at the next flush, and spends its caller's credit.

## Decisions

The task that decides a round now encodes each entry's exceptions. The loop compares and forwards those bytes, and decodes a copy only when two replicas agree on it and it is new.
A finished block is compared only with each sibling's latest copy.

A comparison of two empty lists called `memcmp` with dangling pointers. Its masked vector load then takes a microcode assist: 1.1% of a node with early cuts.

## Results

Both changes, and [inline jobs](inline-jobs.md), beside their predecessor. These are single concurrent pairs without LTO, on a machine with a load of 135, where cores differed by 15%.
The unchanged compute lane is the reference.

| CPU time relative to the compute lane | Before | After |
| --- | --- | --- |
| `contended`: the loop with its sockets; the ID check | 0.99; 0.10 | 0.83; 0.15 |
| `national`: the ID check, now with validation | 0.17 | 0.12 |
