# listed-15: Two IDs collide by chance

Status: fixed for settlement keys; open for the IDs of a namespace

**Found by** a model that read the formats. It was not observed.

**Keys.** Two keys of one payment have one derived ID with a probability of 2^-40. The second now [commits under another ID](bug-tenants-1-caller-occupies-a-foreign-settlement-id.md).

**IDs of a namespace.** A ledger-wide ID keeps 108 bits of the caller's 128, because the namespace takes 20. Two random IDs of one namespace then collide about once in 18 years at 2M/s.
The second gets `id_conflict` or, with an equal request, the first one's outcome. IDs of different namespaces never collide, so no caller can do this to another tenant.

**Why no fix covers what 0.5.0 stored.** Let `a` and `b` be two IDs with one ledger-wide ID. The client maps an ID before it sends it, and 0.5.0 stored nothing else of it.
So a ledger that has executed `a` has the same bytes as one that has executed the same request as `b`. A new request with `a` must be a repeat in the first and a new payment in the second, and no function of the stored data can answer both.
Of the two possible answers, only "repeat" never pays twice.

**New operations** could store the 20 replaced bits, and take a further ID like a settlement. That was not built. An ordinary ID selects its shard, so the further ID would be in another one, and the writer could not follow the sequence.
The client would have to, in every submission, cancellation and lookup, and every record of a namespace would grow by 3 bytes.

**Test.** The expected failure `known_bug_ids_of_a_namespace_have_distinct_ledger_ids`.
