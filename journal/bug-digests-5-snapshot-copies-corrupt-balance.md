# digests-5: A snapshot copies a corrupt balance, and the copy outvotes the correct node

Status: fixed

**Found by** the tester `digests`, a model. **Promises:** B10, F9.

**How it showed.** The tester changed the balances of idle accounts in one node's memory, waited for its checkpoints, and emptied another node.
A snapshot can then give two replicas the same wrong balance, and they are a majority for an overdraft.

**Cause.** That of [digests-3](bug-digests-3-read-returns-corrupt-balance.md): no digest covers an idle account. The checkpoint's own checksum is computed after the corruption.

**Fix.** Encoding a checkpoint ends by verifying the account checksums, so the node exits before it saves a corrupt account. Checkpoints that older versions wrote are not checked;
`audit` compares their accounts. Neither is the encoded buffer, until the storage layer has computed its checksum.

**Tests.** `checkpoint_of_a_corrupt_account_panics` fails without the verification. On three real nodes, one run each, a balance was doubled and the node was restarted after its checkpoint was due.
Before the fix, it came back with the doubled balance. With it, the node exited at that checkpoint, and came back with the correct one. The snapshot, which copies that file, was not run again.

**Cost.** One hash per account, while the checkpoint holds the ledger's lock. Not measured.
