# listed-9: A retry in another namespace, or with another derivation time, pays again

Status: open. The ledger cannot fix it. Found by a model that read the manual.

**How it shows.** A caller repeats `order-1` with a successor credential of another namespace, or passes another `created_at` to `derive_id`. The retry has another ledger-wide ID, and commits.

**Why the ledger cannot detect it.** Each case has a correct run with exactly the same requests.

| Requests | One run | The other run |
| --- | --- | --- |
| A token of namespace A pays `order-1`, and is revoked. A new token of namespace B sends the same key and body. | A retry, which must not pay | A new shop's first order, which must pay. That is the purpose of namespaces. |
| Two UUIDs with different times have the same body. | One order, whose time was rounded | Two orders of one price, which must both pay |

A node that refuses the second request in one run refuses it in the other.

| Option, compared by reasoning | Problem |
| --- | --- |
| `token create` names its predecessor, and inherits the namespace | An operator who omits that option has today's behavior, and `--namespace` already says the same. |
| A library remembers each key's time | A retry after a crash, which `derive_id` exists for, has lost that memory. |
| `derive_id` hashes only the key, and nodes compare those bits | A key could never be used again at a later time, each ID would need an index entry, and IDs that 0.5.0 derived would change. A text ID already behaves so, at the cost of a random ID. |

**Tests.** The expected failures `known_bug_retry_of_a_successor_in_another_namespace_pays_once` and `known_bug_retry_with_another_derivation_time_pays_once`.
