# rules-2: One lookup by a read-only token exhausts a node's memory

Status: fixed

**Found by** the tester `rules` of 0.5.0, which is a model.

**How it showed.** A lookup named the ID of a family 10,000 times. The family had 1,000 captures, so each node that answered decoded 10 million records, and aborted.

**Cause.** The node's own searches passed that ID to history to get a whole family, and a caller's IDs took the same path.

**Fix.** No ID stands for a family. A lookup of an ID finds at most one record, and the search for a parent has [its own target](bug-rules-1-large-family-halts-ledger.md).
`ReadSettlements` has a limit, and its IDs times that limit count as its cost.

**Tests.** `id_of_a_family_finds_no_settlement`, `test_lookup_of_a_family_id_finds_nothing_in_little_memory`.
