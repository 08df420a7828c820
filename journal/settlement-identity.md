# The identity and the history of settlements

## Problem

[Settlements in the client](settlements.md) took one block each per payment, overwrote `code` and `reference`, and could not be batched. In the
executor, a remainder is a local bound only if all settlements of a payment execute in its shard. That must survive a restore into another shard count.
A settlement also needs an ID that a lookup finds and a refund can name, and a refund of any age needs the totals of all earlier ones.

## The ID

The figures in this table are computed, not measured. "The target rate" is 2^18 settlements per second.

| Option | Result |
| --- | --- |
| The settlement carries its parent's ID | It has no ID of its own, and "an ID occurs once" fails in the duplicate check, history, the audits and the checker. |
| Search for an ID whose XXH3 is next to the parent's | The shard boundaries of all counts up to n make 0.3 n^2 cells, so a search takes that many hashes: 320,000 for 1,024, and 1.3 billion for every count. We found no way to invert XXH3 of 16 bytes with enough free bits. |
| The same search, for the current count only | It takes n hashes, but a restore into another count separates a settlement from its parent. |
| A short marker, and lookups in two shards | No old ID is affected. But an ID can then occur twice, and a cancellation of a committed settlement's ID would answer `cancelled`. |
| **A marker of 39 bits, and the routing hash in the ID** | `get_payment_shard` gains one comparison, and every invariant of IDs stays. |
| That, with the parent's time as a prefix | Time (32), marker (36) and routing (24) leave 36 bits. At the target rate, two unrelated settlements would collide about once a week. |

The chosen layout costs two things.

- **Settlements are never time-ordered.** Each has an index entry, as in 0.4.0, also if its parent has none.
- **The marker takes IDs that were valid.** It has the UUID version 15, so only non-UUID IDs can have it: one in 2^39 of those with random bits there.
  Such an ID is now invalid, which keeps a stored one from executing again in another shard.

The family has 48 bits of the 64-bit routing hash. Truncation would cross a shard boundary of some count for about one payment in 400,000.
Boundaries are over 2^32 apart, so rounding up is then correct. The continued fraction of the hash finds such a boundary in about ten divisions.

## The totals

| Option | Result |
| --- | --- |
| A second record per settlement, under an ID from the parent and an ordinal | Twice the index entries, and records that every reader must hide |
| Totals of all payments in memory | Unbounded |
| **History hashes a marked ID by its family** | No file format changes. The duplicate check of a key and the search for totals use the same index entry, and a block's family is in one page. |

A lookup of a family differs from others in one point: a hit does not end it. An unread section leaves it unresolved although some records were found.

The writer's result travels inside the settlement's body. Entries, the deferred queue, tails, history pages and the feed therefore needed no new column.
The executor replaces it with the exact state before the commit. That makes each record self-contained for a restore, and makes states comparable by their
commit count, so any superset of the relevant records gives the same state. The price is the record's size. In a segment with one block of 20,000 records,
with random IDs and random 64-bit accounts, and without the index:

| Record | Bytes |
| --- | --- |
| Plain transfer | 34 |
| Hold | 39 |
| Void | 130 |
| Capture of a hold, with a fee | 186 |

Settlements are in postcard, and repeat their accounts in the request, the state and the actual legs. A compact form is not built.

Our first design computed demands from the writer's state, as an upper bound. It needed a barrier before `payment_not_found`, and the state of open holds in
the entry. [One more round](holds.md) after the previous block made both unnecessary.

## Settlements of earlier releases

Their IDs are pseudorandom, so they are in other shards, and a writer reads only its own. A client in the writer's process reads them instead. They cannot
change any more: nodes accept no settlement until rules version 5 has been active for the maximum deferral age.

The client first also supplied their count. A wrong count would have outranked a later state, so the count of new settlements now starts at 0.
A caller with the role `pay` can misstate the old remainder up to the payment's amount, but it can also make a plain transfer.
That argument fails for scoped credentials, so [the node now reads the remainders itself](bug-wallet-4-caller-states-legacy-remainder.md).

At first every restored transfer counted as old, because a restored ledger starts with the newest rules. Its refunds then took two more round trips forever.
Restore points now carry the block at which the old settlements end.

## The design in 0.5.0

A settlement's [ID](../docs/formats.md#settlements) routes it to its parent's shard, for every shard count. So a remainder is a local bound, and needs no message.

- The record of a commit has its parent's *state* just before it: the remainders, the payers, and the number of earlier commits. The record with the highest number gives the current state.
- History indexes a settlement by its family, so one lookup returns all settlements of a payment, from the archive if necessary.
- The ID check adds the parent's state through C to the settlement. It skips that search for an open hold, whose state every replica has in memory.
- When it stages the block, every replica searches the blocks after C for the parent and its family. The executor therefore gets exact states.
- The sampled search also reports an earlier commit that a settlement's state does not count.
- Releases 0.3.0 and 0.4.0 stored settlements as transfers in other shards. For a transfer that may have some, the writer's node checks their keys and reads their
  remainders with a client of its own ([why](bug-scopes-1-scoped-certificate-repeats-old-refund.md)). The first new commit records them.
