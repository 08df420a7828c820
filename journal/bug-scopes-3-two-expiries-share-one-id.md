# scopes-3: Two holds expire under one ID

Status: open, for the feed and the search by reference

**Found by** a model that tested 0.5.0.

**How it shows.** A caller places two holds whose UUIDs it has searched for equal expiry IDs. The feed has two commits of one ID, so a consumer that deduplicates by ID drops one. The search by reference returns one of them twice. Balances are correct.

**Cause**, as read. An expiry passes no duplicate check, and its ID is an unkeyed hash. [tenants-2](bug-tenants-2-two-holds-share-an-expiry-id.md) fixed the lists of settlements and the audit, and compares the options. A lookup of the shared ID still returns either record.

**Proposed fix**, not tried. Identify an expiry by its hold in the search too. The feed needs distinct IDs, under a new rules version.

**Test.** The expected failure `test_search_by_reference_has_both_expiries_of_one_id`. It checks the search.
