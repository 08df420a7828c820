# digests-3: A read returns a balance that only one replica has

Status: fixed

**Found by** the tester `digests`, a model, on real processes. **Promises:** B8, B10.

**How it showed.** One balance was doubled in a node's memory, and no payment touched the account. That node returned the wrong balance, and kept running.

**Cause.** The digest chains each block's effects, not the state. A read waits for its block's verification, but takes the account from one replica's table.

**Fix.** Every eight accounts have a checksum in memory (`executor/src/table/checksums.rs`). It covers all fields, and is linear in the balances, so a block updates it
from its differences and never adopts a corrupt value. Reads, scans, summaries and checkpoints verify it. A mismatch ends the process, like a broken balance invariant.

The node may restart on its data. No checkpoint has the corrupt account, and effects store differences. A block that used the account has another digest, as after any divergence.

Execution does not verify the checksum, because that would read eight records for each account of a block. Digests cover those accounts.
The checksum does not cover the hash index, the before-images, or an answer after its verification. Only a read from two replicas would.

**Tests.** `read_of_a_corrupt_account_panics` and `scan_of_a_corrupt_account_panics` fail without the verification.
On three real nodes, the read returned the doubled balance in both runs before the fix. With it, the node exited and a sibling gave the correct balance.
After a restart on its data, the node had the correct balance, and `audit` passed.

A false mismatch would stop all replicas. `every_table_operation_keeps_the_checksums` runs random creations, balance changes, reversals, updates, truncations and reloads.
The executor's properties for execution under each rules version, aborts, copied and rejected effects, and restores encode checkpoints, and so verify the checksums too.

**Cost.** One byte per account, one more memory write per changed balance, eight account hashes per account that is read, and one per account that is loaded or saved.
The effect on throughput was not measured. No format changes.
