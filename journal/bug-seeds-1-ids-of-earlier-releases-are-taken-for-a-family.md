# seeds-1, seeds-2, seeds-3, listed-16: IDs of earlier releases are taken for a family's

Status: fixed, except for the refund and the import of such an operation

**Found by** the tester `seeds`, a model; listed-16 by reading. **Promises:** U3, B2, B7, F2, F15.

**How it showed.** Releases up to 0.4.0 accepted any ID, also one with the [settlement marker](../docs/formats.md#settlements). A random ID has it with a probability of 2^-39.

| Bug | After the upgrade to 0.5.0 | Cause | Fix |
| --- | --- | --- | --- |
| seeds-1 | All replicas aborted, at every start. | The duplicate check of an ID that ends in 0 returned its whole family, and so two hits. | A lookup returns only the exact ID, once. Parents have [their own lookup](bug-rules-1-large-family-halts-ledger.md). |
| seeds-2 | Up to 156 confirmed transfers were gone. | One such hit made the operation an `id_conflict` when its block executed again. | The same |
| seeds-3 | `audit` failed after a repair. | The repair put the record into its family's page, which changed the block's order. | A block with such a record decodes in the order of its IDs, for the audit and for every comparison. |
| listed-16 | Lookups missed the operation. | The ID now has another shard, index key and page. | Lookups, and the duplicate check of blocks that 0.4.0 cut, also use the earlier key. After a miss, a client also asks the earlier shard. |

**Wrong guess.** The earlier key alone is not enough. A later release indexes the earlier one's pages under its own keys, so each key is tried with both pages.

**Its retry** was `invalid`, which told the caller that nothing was stored. No node accepts the ID, so the client now answers from a lookup: with the outcome, with `id_conflict` for another request, or with `invalid` if the ID has no such record.
That covers the gateway and the command line. It needs a credential of `global` without ranges that may read, as all of those releases' were, and costs other submissions one comparison per operation.

**What remains.** A refund of such an operation does not find its parent unless both shards are the same, and moves nothing. A restore moves the record to its new shard, which permits the refund.
The writer could read the parent from the other shard, as it does for old settlements. But every settlement whose parent is a missing settlement would then wait for that read, and the sampled search and the audit would have to follow. That was not built.
An import still stops at a row with such an ID, before it applies anything.

**Tests.** `block_with_a_reserved_id_decodes_equally_from_any_layout`, `lookups_find_what_0_4_0_stored_with_a_reserved_id`, `retry_of_a_reserved_id_of_0_4_0_returns_its_outcome`, and `known_bug_refund_finds_a_parent_with_a_reserved_id_of_0_4_0`.
No fixture has segments of 0.4.0 with such an ID, because that release writes them only after much load. A script with that release's binary covered them.

**Cost.** Decoding a block scans its IDs once more. A lookup of a settlement's ID has five index queries instead of two. In a ledger that began before 0.5.0, its miss takes a second request.
