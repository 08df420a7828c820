# Checking IDs before the cut

## Problem

Every replica searched all history for a block's IDs, between the cut and the first demands. A block waits for every shard, so
one read from disk delayed all callers. With 200M payments and a cold page cache, one batch of 100,000 old IDs stopped all commits
for 4.1 s. A corrupt page halted the ledger, and history could not move to a remote store. Each ID was also searched three times.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| When is a batch checked? | At the flush, in one job for all shards. C is then usually the previous block, and execution searches nothing. | On arrival: a job per frame, and an older C, so that all replicas search one more block. In the event loop: random IDs would make it the bottleneck of a node with several cores. |
| Which IDs are cold? | Those that no range and no cached filter rules out. That lookup cannot read a file. | A lookup with a deadline: a read cannot be cancelled. |
| Does a flush wait for cold IDs? | Up to 4 ms. A false positive of a filter then makes the same cut and shares its entry's frame and fsync. | No wait: with random IDs, most calls would have one ID that misses its cut. |
| How do callers share the disk? | A job takes at most 512 IDs per connection, and 64 per shard. The settlements of one family count as one ID of a part. Cold IDs do not count as outstanding cost. A connection with 4,096 waiting IDs on a replica gets `overloaded`. | One queue: a large batch would delay another caller's false positives by seconds. |
| Where is C? | In the entry's payload, after a marker that no batch starts with. The stream hash covers it, and the log's format is unchanged. | A field of the record's header, which needs a second reader for old logs. |
| Who names the window? | The replicated configuration, like the rules version. It never changes. | A field in each cut, with a migration of the sequencer's log. |
| What is the window? | History's own newest blocks, searched by block range. It has no gap by construction, and needs no rebuild. After a start, part of it may be read from a segment. | A second table of recent IDs, with its own recovery. |
| When is a repeat answered? | With its batch's first response, or at once if the batch has no new ID. | Always at once: a frame more for most batches of a caller with 5% retries. |

`Executed` reports every unlisted index as committed. So one part of a split batch sends it, once, and lists the indices of all
other parts. Every other result names its index.

## Result

One local node with 3 workers, 24 shards and 220M time-ordered payments (7 GB). Before each run the node restarts, and its history
files leave the page cache. `bench` sends `peak` at 200,000/s from 8 clients for 10 s, beside `client/examples/old_ids.rs`. The host
ran other work at a load average of 45 to 75 on 32 cores, so single runs are noisy.

| Second caller | Payments' p99 in each run, ms | Median | Median p99 of `bench`'s reads | The second caller's time |
| --- | --- | --- | --- | --- |
| Idle | 256, 342, 252, 251, 266 | 256 | 55 ms | |
| 20,000 old IDs per second | 268, 328, 264, 256 | 266 (+4%) | 57 ms | Keeps up |
| One batch of 100,000 old IDs | 309, 281, 291 | 291 (+14%) | 62 ms | 3.3 to 5.8 s |
| One batch of 100,000 backdated IDs | 342, 279, 247 | 279 (+9%) | 60 ms | 3.7 to 9.9 s |
| 20,000 lookups per second | 247, 289, 257 | 257 (0%) | 55 ms | Keeps up |

With 12 clients, one run each gave 244 and 250 ms when idle, and 283, 324 and 307 ms for the three kinds of submission. The reads' p99
rose from 54 to about 95 ms. The likely cause is that the second caller is then the thirteenth, above which a node allows every client fewer flush slots.

An overload whose IDs waited up to 6 s in the client had no cold ID among 40M. Ten million random IDs had 252.

## Wrong guesses

A window of twice the cut window seemed to guarantee progress. But a cut takes a bounded part of a stream. Once a stream's backlog was
longer than the window, every entry expired and was appended at the end of that backlog again. 34 of 100,000 seeds showed this,
and none of the 10,000 that were run with the change. A writer now holds its batches while its backlog exceeds a quarter of the window.

A batch whose IDs were all cold left the outstanding cost and came back with it. The load meter assumes that this cost only falls,
and 6 of the first 600 seeds failed on its subtraction. A cold part now gives up its cost for good.

## Planted bugs

Failures among the first 1,000 seeds. The two rare ones have a scripted scenario instead.

| Bug | First failing seed | Check |
| --- | --- | --- |
| An append does not extend the check | 0 | Export against lookups |
| The window lacks its first block | 0 | The same |
| The window lacks the deferred queue | 3 | Digests; export against lookups |
| The window lacks the unfinished block | 3 | Digests |
| An expired entry executes | 19 | Export against lookups |
| A reply omits cold operations | 0 | Conflicting outcomes |
| A reply uses the entry's indices | 0 | No outcome; conflicting outcomes |
| A reply omits skipped operations | 90, and no other | Lost outcome |
| A failed read means "new" | 765, and one other | Export against lookups |

## The design in 0.5.0

- The replica that accepts a batch searches all history through its verified block C, and writes C into the entry. It answers
  repeats and conflicts from their stored outcomes, and leaves them out of the entry.
- An ID that needs a read waits in its connection's queue, and the rest of its batch goes on. A failed read rejects the batch. It
  never means that the ID is new.
- Every replica then searches the *ID window*: history after C, the deferred queue, and the IDs that an unfinished block has admitted.
  History keeps those blocks in memory, except just after a start. Under a backlog or frequent lookups, one rolling hash index covers them ([why](small-lookups.md)).
- A block skips an entry whose C is more than 16 blocks, or 3.2 s at `min_block_interval` if that is more, before it. The entry gets no outcome, and its
  writer checks and appends it again. An entry of disk format 1 has no C, and every replica searches all history for it.
- Digests do not cover the writer's search. So every replica searches its whole history for a sample every eighth `block_interval`, and
  [`audit`](../docs/cli.md#audit) checks a range of blocks in full.
