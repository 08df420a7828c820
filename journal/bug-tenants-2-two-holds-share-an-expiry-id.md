# tenants-2: Two holds with one expiry ID lose an expiry from their lists

Status: fixed

**Found by** a model that read the code, and then tested three real nodes.

**How it showed.** A caller placed two holds whose IDs it had searched for equal expiry IDs. Both were released, and the feed, statements and a restore succeeded.
The settlements of one hold omitted its expiry. By the code, `audit --from-block` would also report a duplicate forever, and the sampled search could raise its alert.

**Cause.** An expiry passes no duplicate check, because nothing may refuse it. A caller chooses the family, so about 2^20 hashes find a pair, with any hash function.

| Option | Result |
| --- | --- |
| Refuse a hold whose expiry ID is taken | A search of a family for every hold, which makes time-ordered IDs useless |
| The block and an ordinal in the ID | 40 bits wrap after 19 days, and the ID no longer derives from the hold. |
| **The hold identifies an expiry** | Chosen for the list of settlements, the audit and the sampled search. A lookup of the shared ID returns either record. |

**Test.** `holds_with_one_expiry_id_each_have_their_expiry`.
