# safety-12: A restored ledger answers a read with the `min_block` of a lost commit

Status: fixed

**Found by** the tester `safety`, a model, in 0.4.0.

**How it showed.** A caller had a commit in block 12, and the ledger was restored from an earlier block. Its read with `min_block=12` got 200 and the older balance, in three of three runs.

**Cause.** A restore skips to a multiple of 1,000,000, so every lost block satisfied the comparison.

**Fix.** The configuration has the skipped ranges of all restores. Nodes and the indexer reject a minimum block in one. Clients do too, because they raise the minimum to the newest block that they have seen.

**What failed.** The first version also rejected a statement that ended in a skipped block, because it used its own end as the minimum. Such internal minimums now move to the end of the range.

**Test.** `read_with_the_block_of_a_lost_commit_fails_in_every_successor`.
