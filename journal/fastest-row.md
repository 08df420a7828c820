# Replying from the fastest row

## Problem

Three rows compute the same decisions and stall independently, but a caller waited for its own row. A replica 200 ms behind the watermark
then rejected batches, and its clients moved to the other rows and overloaded them.

## Design

After each grant round, a replica sends each sibling the exceptions for that sibling's entries. Its own results take the same form and
the same path, `Replies::apply_decisions`.

- An operation only goes from pending to answered, so order, loss and repeats do not matter. The writer's own replica repeats everything later.
- A replica skips a sibling that has already sent the same stage, because that sibling is ahead.
- A finished block is sent only for entries that it deferred or skipped.
- A writer serves until it lags by half of the ID window. `replica/lag.rs` is deleted, and clients no longer compare finished blocks.
- A read that waits for a block at or below the watermark is rejected 100 ms after the next cut, and the client asks a sibling.

A mismatch is counted and logged, and starts no comparison of its own. Digests are chained and are compared every fourth block anyway,
so a second trigger would gain at most 600 ms.

Clients do not spill what exceeds a node's credit to a sibling. In an overload every node's credit is exceeded, so that would triple the
connections and frames. They leave a node that follows, which is the leader's one judgement.

## Measurements

Single runs of `peak` on the same 16 one-core VMs, minutes apart. The second row also has [the admission window](admission-window.md).

| | p99 at 3.5M/s | p99 at 4M/s | Sends per payment at 4.5M/s |
| --- | --- | --- | --- |
| Release 0.2.0 | 426 ms | 7,209 ms | 1.080 |
| Fastest row | 305, 307 ms | 561, 346 ms | 1.012, 1.026 |

On 12 eight-core machines at 20M/s, the p99 from a cut to the first replies was 297 ms for a caller's own row, and 197 ms for the fastest.
[Scaling](scaling.md) has the switch alone, on 48 machines.

## The design in 0.5.0

Rows stall independently. So after each grant round a replica sends each sibling the changed *decisions* for that sibling's entries, and a
writer replies once two replicas' copies are equal ([why](bug-known-3-tied-replicas-answer.md)).

- Decisions may be lost, repeated or reordered. The writer's own replica repeats them all once the block is *verified*: a sibling or the watermark has the same digest.
  It counts any mismatch, which stops no node.
- Answers to queries, pages of the feed and uploads to the archive wait until their block is verified.
- One replica's result suffices only in a single row.
- They never extend the writer's ID check. A writer that lags by half of the ID window rejects batches.
- A read keeps its minimum block. A replica that trails two siblings redirects it to them ([why](read-redirects.md)).
