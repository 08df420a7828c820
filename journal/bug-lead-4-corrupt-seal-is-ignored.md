# lead-4: A cluster goes on beside its successor if the seal is corrupt

Status: fixed. Inferred from the code by a model, and then reproduced in the simulator.

**How it showed.** A running cluster whose newest head was a corrupt seal reported an archive error, and went on committing.

**Cause.** A corrupt head counted as an archive outage, although only a restore or another copy writes a head that the leader does not know.

**Fix.** A corrupt newest head whose number the cluster has neither recorded nor just written stops the cuts, until a head is written or an operator waives it. It does not end the ledger, because it may be a plain head.

**Cost.** If the last head of a deposed leader, or one whose write was ambiguous, is corrupt, payments wait for an operator.

**Tests.** `corrupt_seal_halts_the_ledger_until_it_is_readable` and `own_corrupt_heads_halt_nothing`.
