# manuals-5: An index of 0.3.0 answers nothing if the ledger has a declared loss

Status: fixed

**Found by** the tester `manuals`, a model. **Promises:** X8, U3. No release has it: the [audit](index-integrity.md) that keeps a store with lost rows from answering caused it.

**How it shows.** A ledger of 0.3.0 had lost archived blocks, and a complete index. After the upgrade, every read of the index failed, in two of two runs.
The indexer of 0.3.0 still served a copy of that store, in one run. An empty store cannot pass those blocks either.

**Cause.** A store without checksums is compared with the feed, which lacks the lost blocks.

**Rejected, without an implementation.**

- Accepting the stored rows of those blocks. A store of 0.3.0 can lack rows without a sign, and would then give wrong statements again.
- Accepting them if each account's entries add up to its balance. That misses absent references, and absent entries whose sum is 0.
- Restarting the index from a scan of all balances. That needs a new table with its own checksums, and a pinned block for as long as the scan takes.

**Fix.** A node rejects an export of a declared block with `BlocksLost` and its range. The indexer gives each such block a checksum that marks it as lost and ignores its rows,
so neither store needs a new table. A later balance is the ledger's current one minus the entries since.

**Cost.** One checksum row per lost block. The other shards' payments in those blocks are skipped too. A balance after a loss needs a read from the ledger and a current index, and none exists between two losses.

**Test.** `index_passes_a_declared_loss_and_answers_only_what_it_can_verify`.
