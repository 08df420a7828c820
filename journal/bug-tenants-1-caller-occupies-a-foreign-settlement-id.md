# tenants-1: A caller can occupy the ID of another namespace's settlement

Status: fixed

**Found by** a model that tested three real nodes, after the weakness was suspected from the format.

**How it showed.** A `pay` token with its own two accounts knew the ID `order-1` of the namespace `shop`, and the key of its future refund. It committed a payment and a refund of its own,
which got that refund's ID. The shop's refund was then `id_conflict`, with the message that an earlier request's outcome stands. No money moved for it.

**Cause.** Both variable parts of a settlement's ID were XXH3, whose inverse takes a few multiplications. One inversion gives a payment of the same family, and another the key.

The script scopes-14 solves for such a key in about 40 s of Python, without a payment of its own.

**Fix.** A pair of a parent and a key has a fixed *probe sequence* of IDs. The first is the ID of 0.5.0, and the others are BLAKE3 of the pair and an index, in the same family.
The writer's ID check follows the sequence past the records of other pairs, to the pair's own record or to an unused ID. Records are permanent, so every attempt ends at the same ID, which executes once.
A block under rules 6 skips a settlement whose ID it finds taken, by a record of the ID window or by an earlier request, and the writer searches again. The reply states the stored ID.
No stored ID changes, and neither does the ID of any settlement without a collision.

A collision with a record from before rules 6 stays `id_conflict`. Release 0.5.0 may have given that answer, and its caller then paid under another key, so a rerun must not commit.
Restore points carry the first block of rules 6 for that. The sequence is searched first, so a wrong value of that block hides no record.

| Option, compared by reasoning | Result |
| --- | --- |
| The namespace's tag in the family or the hash | It leaves 72 bits. One namespace with 2^18 settlements per second would have about 7,000 accidental collisions in its first year. |
| The tag in the marker | One in 2^23 random IDs becomes invalid, stored ones included. |
| A secret salt per namespace | A restore that loses the salt turns a repeated refund into a second one. |
| BLAKE3 for the last 40 bits | Built, and withdrawn. One targeted key still costs only 2^40 hashes. And 0.5.0 has stored the IDs of XXH3, so a retry after the upgrade would have paid again. |
| A bounded number of further IDs | They are as predictable as the first, so a caller occupies all of them. |
| Further IDs that depend on the occupant's block | A caller can predict that block, and the lookups become sequential. |
| Consecutive further IDs | One run of n records would cost each of many keys n lookups. |
| **An unbounded sequence from a cryptographic hash** | A caller that occupies n IDs pays n stored settlements, and adds at most 2n + 1 ID lookups to one key. |

**Cost.** None without a collision, but one comparison per repeat. The lookups double in size up to 1,024 IDs, and continue in the connection's cold queue after three.
A collision within the ID window delays the settlement by a further append. A caller can still learn, from its own `settlement_id`, that an ID which it aimed at is taken.

**Accidental collisions**, computed: n settlements have n^2 / 2^89 colliding pairs of different payments, and a payment with 1,000 settlements has a pair with a probability of 5 * 10^-7. These now commit too.

**Tests.** `key_from_an_inverted_hash_occupies_no_settlement_of_another_namespace`, `concurrent_settlements_with_one_derived_id_both_commit`, `settlement_whose_id_has_another_key_is_skipped_instead_of_a_conflict`, and those of `ingest::id_collisions`.
A script with the binary of 0.5.0 stored 1,000 refunds, with and without the colliding pair. After the upgrade, a restart, and two successive restores into other shard counts, every repeat had its outcome and ID, and no balance changed.
