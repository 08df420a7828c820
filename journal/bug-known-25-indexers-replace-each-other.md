# known-25: Two indexers that cannot reach each other replace each other repeatedly

Status: partly fixed

**Found in** [index-integrity.md](index-integrity.md). **Promise:** X9.

**How it showed.** Two indexers cannot reach each other: they replace each other repeatedly.

**Cause.** `find_replacement_reason` (`crates/indexer/src/registration.rs`) takes one failed probe for a failure of the registered indexer, although the nodes still reach it.

**Fix.** An indexer waits before it replaces the same unreachable indexer again: 1 minute, doubling to 15. So they still alternate, but rarely, and a real failure in that state is noticed that late. A complete fix needs a probe through the nodes, which was not attempted.

**Test.** [`test_indexers_that_cannot_reach_each_other_do_not_alternate`](../tests/known_bugs/test_index.py). It counted 50 replacements in 25 s.
Also `replacements_of_an_unreachable_indexer_back_off`, and the expected failure `known_bug_known_25_unreachable_indexer_is_replaced_only_once`.

**Scripts.** There is no script.
