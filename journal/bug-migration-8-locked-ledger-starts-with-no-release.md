# migration-8, listed-23: A refused upgrade leaves a ledger that neither release can start

Status: fixed

**Found by** reading, and reproduced by the tester `migration`, a model. **Promise:** U6.

**How it showed.** 0.4.0 had locked a restored ledger of nine nodes for `backup replay`. All started with 0.5.0, one with an empty directory. The voters refused, but three other nodes converted their directories, which 0.4.0 then refused.

**Cause.** Only voters store the lock. The other nodes waited until any node accepted the new protocol, which an empty node does at once. A voter that had missed the lock did not wait at all.

**Fix.** No node of a ledger that 0.4.0 or an earlier release restored changes a file until a majority of the voters accepts the new protocol. A committed lock is on a majority, and those voters exit first.
While it waits, a node accepts handshakes and serves nothing. A node that already follows a leader also ends the wait, because a list of voters can be outdated.

**Rejected.** Waiting for one voter with a converted log, as the report suggested, trusts a voter that has missed the lock. Waiting only for a leader deadlocks, because a recovery can await the waiting nodes.

**Test.** `wait_ends_only_with_a_majority_of_the_voters`.

**Cost.** The first start of such a ledger takes up to 0.5 s longer. A node that was started with an empty directory must be emptied again for 0.4.0.
