# leases-1: A restore reuses the block numbers of a second-generation ledger

Status: fixed, within a bound

**Found by** the tester `leases` of 0.6.0, a model.

**How it showed.** A ledger is restored into a new archive, and that one is restored again. Both are lost with the new archive, and the old archive is restored with `--abandon-cluster`. It starts at the same block as the lost grandchild, so `min_block` of a lost commit gets 200 instead of 410.

**Cause.** The bound of [seals-5](bug-seals-5-second-restore-reuses-block-numbers.md) allows for the successor's elapsed time, but not for the jump of its own restore, which the old archive never sees.

**Fix.** No exact bound exists, so `--abandon-cluster` reserves blocks for the descendants of that cluster. A restore skips under 2 million blocks beyond the elapsed time.
A constant reserve would fail if a descendant had abandoned a cluster too. So the reserve is 4 billion blocks, divided by four for each restore that precedes the sealed ledger, and at least 100 million. That minimum covers 50 restores.

**Cost.** Each such restore uses at most 0.4% of the 12 digits of an object's name. Block numbers stay below 2^40, so they are exact in JSON and TypeScript, but they can now exceed 32 bits at once.

**What remains.** The descendants can skip more than the reserve: by abandoning four clusters, or one if the ledger has had three restores, or by sharing an archive with a ledger whose blocks are far higher.
A restore into the same cluster ID reserves nothing, because it is meant to repeat a failed one.

**Tests.** The former expected failure `test_restore_reports_the_blocks_of_a_second_generation_as_lost`, and `test_restore_reports_the_blocks_after_a_nested_abandonment_as_lost`. Without the fix, the second times out below the lost block.
