# manuals-5: An index of 0.3.0 answers nothing if the ledger has a declared loss

Status: not reached

**Found by** the tester `manuals`, a model. **Promises:** X8, U3. No release has it: the [audit](index-integrity.md) that keeps a store with lost rows from answering caused it.

**How it shows.** A ledger of 0.3.0 had lost archived blocks, and a complete index. After the upgrade, every read of the index failed, in two of two runs.
The indexer of 0.3.0 still served a copy of that store, in one run. An empty store cannot pass those blocks either.

**Cause.** A store without checksums is compared with the feed, which lacks the lost blocks.

**Rejected, without an implementation.**

- Accepting the stored rows of those blocks. A store of 0.3.0 can lack rows without a sign, and would then give wrong statements again.
- Accepting them if each account's entries add up to its balance. That misses absent references, and absent entries whose sum is 0.

Either also needs a new message, because a client cannot tell a declared loss from an outage of the archive. The changelog's upgrade step keeps the older indexer for such a ledger.

**Test.** `known_bug_index_without_checksums_stops_at_a_declared_loss` is the expected failure.
