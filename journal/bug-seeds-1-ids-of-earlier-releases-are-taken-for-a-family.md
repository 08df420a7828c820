# seeds-1, seeds-2, seeds-3, listed-16: IDs of earlier releases are taken for a family's

Status: fixed, except for the retry and the refund of such an operation

**Found by** the tester `seeds`, a model; listed-16 by reading. **Promises:** U3, B2, B7, F2, F15.

**How it showed.** Releases up to 0.4.0 accepted any ID, also one with the [settlement marker](../docs/formats.md#settlements). A random ID has it with a probability of 2^-39.

| Bug | After the upgrade to 0.5.0 | Cause | Fix |
| --- | --- | --- | --- |
| seeds-1 | All replicas aborted, at every start. | The duplicate check of an ID that ends in 0 returned its whole family, and so two hits. | A lookup returns only the exact ID, once. Parents have [their own lookup](bug-rules-1-large-family-halts-ledger.md). |
| seeds-2 | Up to 156 confirmed transfers were gone. | One such hit made the operation an `id_conflict` when its block executed again. | The same |
| seeds-3 | `audit` failed after a repair. | The repair put the record into its family's page, which changed the block's order. | A block with such a record decodes in the order of its IDs, for the audit and for every comparison. |
| listed-16 | Lookups missed the operation. | The ID now has another shard, index key and page. | Lookups, and the duplicate check of blocks that 0.4.0 cut, also use the earlier key. After a miss, a client also asks the earlier shard. |

**Wrong guess.** The earlier key alone is not enough. A later release indexes the earlier one's pages under its own keys, so each key is tried with both pages.

**What remains.** A retry of such an operation is `invalid`, and moves nothing; its lookup has the outcome. A refund of it does not find its parent unless both shards are the same.
The ID is rejected before any request, by the gateway, the importer and the client, and the executor of its new shard cannot read the earlier one. A restore moves the record to its new shard, which permits the refund.

**Tests.** `block_with_a_reserved_id_decodes_equally_from_any_layout`, `lookups_find_what_0_4_0_stored_with_a_reserved_id`, and `known_bug_retry_of_a_reserved_id_of_0_4_0_returns_its_outcome`.
No fixture has segments of 0.4.0 with such an ID, because that release writes them only after much load. A script with that release's binary covered them.

**Cost.** Decoding a block scans its IDs once more. A lookup of a settlement's ID has five index queries instead of two. In a ledger that began before 0.5.0, its miss takes a second request.
