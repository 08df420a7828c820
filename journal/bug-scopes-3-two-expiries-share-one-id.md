# scopes-3: Two holds expire under one ID

Status: fixed for the search by reference; open for the feed

**Found by** a model that tested 0.5.0.

**How it shows.** A caller places two holds whose UUIDs it has searched for equal expiry IDs. The feed has two commits of one ID, so a consumer that deduplicates by ID drops one. The search by reference returns one of them twice. Balances are correct.

**Cause**, as read. An expiry passes no duplicate check, and its ID is an unkeyed hash. [tenants-2](bug-tenants-2-two-holds-share-an-expiry-id.md) fixed the lists of settlements and the audit, and compares the options. A lookup of the shared ID still returns either record.

**Fix of the search.** It looked up each row's ID, so it could also return a foreign expiry with another reference. If that record is not of the row's block and reference, or several rows share it, the client now reads the row's block from its shard.
Other searches make no further request. Two such expiries of one block and one reference can still be confused if a page ends between them.

**Why the feed stays open.** An expiry's ID is a function of its hold's ID, which the manual states and Rust's `derive_expiry_id` computes. A family has 2^80 hold IDs and 2^40 expiry IDs, so every such function has collisions, and a birthday search finds one in 2^20 steps.
Distinct IDs thus need a search of history, or an ID that is no such function. None of these was built:

| Option, compared by reasoning | Result |
| --- | --- |
| A cryptographic hash | The same 2^20 steps. |
| A further ID after a collision, as for [settlements](bug-tenants-1-caller-occupies-a-foreign-settlement-id.md) | An expiry has no writer. Every replica would search old history, possibly in the archive, between a cut and its replies. |
| The hold's writer chooses that ID | One more lookup of a random ID for every hold, an index of the open holds by expiry ID, and a new field in holds, checkpoints and restores. It keeps the API, and is the fix left to try. |
| Refuse a hold whose expiry ID is taken | The same lookups, and a caller can then occupy another tenant's hold IDs. |
| A counter per shard, or the block and an ordinal | `derive_expiry_id` would no longer find any expiry, which breaks released programs. |

**Tests.** `test_search_by_reference_has_both_expiries_of_one_id`, and the expected failure `test_feed_has_distinct_ids_for_two_expiries`.
