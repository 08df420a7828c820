# restores-3: A deployment that `init` of 0.3.0 wrote is restored without the lock

Status: fixed

**Found by** the restores tester, a model acting as a tester.

**How it showed.** All programs were 0.4.0, but the node files were older. Retries before the replay refused a confirmed purchase for good, and committed its reversal.

**Cause.** The fix of [known-7](bug-known-7-retry-before-replay-refunds-twice.md) set the lock only if the genesis had rules version 4.

**Fix.** Founding from a backup always sets the lock. A change of the lock waits up to 10 s for rules version 4, which the leader activates once every node has reported.
Refusing the old files was rejected, because a standby's files are written long before they are needed.

**Test.** `node_files_of_an_earlier_release_found_a_locked_ledger`. **Script.** It exits with 1 before the fix, and with 0 now.

**Cost.** A new cluster that mixes releases may stay locked until every node is upgraded. Nodes of 0.3.0 do not enforce the lock. If one of them founds the ledger, `bootstrap` warns.

**Without the fix.** The test's ledger is not locked.
