# known-25: Two indexers that cannot reach each other replace each other repeatedly

Status: not reached

**Found in** [index-integrity.md](index-integrity.md). **Promise:** X9.

**How it shows.** Two indexers cannot reach each other: they replace each other repeatedly.

**Suspected cause,** from reading the code. `find_replacement_reason` (`crates/indexer/src/registration.rs`) takes one failed probe for a failure of the registered indexer, although the nodes still reach it.

**Test.** [`test_indexers_that_cannot_reach_each_other_do_not_alternate`](../tests/known_bugs/test_index.py), an expected failure. It counted 50 replacements in 25 s.
