# tenants-1: A caller can occupy the ID of another namespace's settlement

Status: open.

**Found by** a model that tested three real nodes, after the weakness was suspected from the format.

**How it showed.** A `pay` token with its own two accounts knew the ID `order-1` of the namespace `shop`, and the key of its future refund. It committed a payment and a refund of its own,
which got that refund's ID. The shop's refund was then `id_conflict`, with the message that an earlier request's outcome stands. No money moved for it.

**Cause.** Both variable parts of a settlement's ID were XXH3, whose inverse takes a few multiplications. One inversion gives a payment of the same family, and another the key.

| Option, compared by reasoning | Result |
| --- | --- |
| The namespace's tag in the family or the hash | It leaves 72 bits. One namespace with 2^18 settlements per second would have about 7,000 accidental collisions in its first year. |
| The tag in the marker | One in 2^23 random IDs becomes invalid, stored ones included. |
| A secret salt per namespace | A restore that loses the salt turns a repeated refund into a second one. |
| The client tries further IDs after a conflict | They are as predictable as the first. |
| BLAKE3 for the last 40 bits | Built, and withdrawn. One targeted key still costs only 2^40 hashes. And 0.5.0 has stored the IDs of XXH3, so a retry after the upgrade would have paid again. The family must remain the routing hash of earlier releases, so its 48 bits add no work. |

**What remains.** A key that others can guess is occupied within seconds. A key that others cannot guess, such as a random UUID, cannot be targeted.

**Accidental collisions**, computed: n settlements have n^2 / 2^89 colliding pairs of different payments. At 2^18 per second, that is 0.11 in the first year and 11 in ten years.
A payment with 1,000 settlements has a pair with a probability of 5 * 10^-7. The later settlement is `id_conflict`, moves nothing, and commits with another key.

**Test.** The expected failure `known_bug_key_from_an_inverted_hash_occupies_no_settlement_of_another_namespace`.
