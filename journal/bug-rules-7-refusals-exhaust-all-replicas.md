# rules-7: Refused refunds of one payment exhaust the memory of all its replicas

Status: fixed

**Found by** the tester `rules` of 0.5.0, which is a model.

**How it showed.** After 500,000 refused refunds of one payment, all three nodes aborted at a limit of 2.5 GiB.

**Cause.** The sampled search of each replica decoded the whole family once per sampled ID, and the writer's search for the parent did so once more.

**Fix.** Both read only the sampled IDs and the parent's last commit. Refusals have [their own index entry](bug-rules-1-large-family-halts-ledger.md), which only a list reads.
Every refusal is still stored, so its key keeps its outcome.

**Tests.** `lookups_read_far_fewer_pages_than_the_family_has_blocks`, `test_long_list_is_refused_or_paged_and_does_not_enlarge_other_reads`.
